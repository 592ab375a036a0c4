# A centre did not start on a full disk, and a migration left alarms out

- **Found by:** an independent model's test of f96d07f, from this project's own documents.
- **Symptom:** It waited at its start and could not cancel. The history lacked closed alarms beyond the newest million decisions of format
  1.
- **Cause:** Opening flushes the log, and pebble repeats that until it succeeds. The migration was bounded, to keep the start short.
- **Fix:** The centre opens read-only, and answers a cancellation from the member's reply. Older summaries are indexed in the background.
  Two tests of signals during the start now stall the disk instead of filling it.
- **Cost:** Not measured. Unchanged: during an upgrade a centre raises `unconfirmed` for decisions that were open at towers of the other
  wire version. It cannot hear them, and cannot tell that from a cut.
- **Tests:** `TestOpenOnFullDiskServesReadsAndResumes`, `TestCentreWithAFaultyDiskSaysSoCancelsAndResumes`,
  `TestAlarmsThatAnEarlierMigrationLeftOutEnterTheHistory`.

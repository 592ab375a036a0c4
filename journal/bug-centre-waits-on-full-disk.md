# A centre did not start on a full disk, and a migration left alarms out

- **Found by:** an independent model's test of f96d07f, from this project's own documents.
- **Symptom:** It waited at its start and could not cancel. The history lacked closed alarms beyond the newest million decisions of format
  1.
- **Cause:** Opening flushes the log, and pebble repeats that until it succeeds. The migration was bounded, to keep the start short.
- **Fix:** The centre opens read-only, and answers a cancellation from the member's reply. Older summaries are indexed in the background.
  Two tests of signals during the start now stall the disk instead of filling it.
- **Cost:** Not measured.
- **Unchanged:** An upgraded centre raises `unconfirmed` for decisions that were open at towers of wire version 3. On real processes, with stations of f96d07f, it did so for the two decisions
  that were open at its restart, one GO and one NO-GO, and for none that had ended. Both alarms closed by themselves once the stations were upgraded. Whether both members switched or one failed,
  the centre gets only datagrams of an unknown version, so without the alarm the second run would be a false all-clear. Reading them needs a second session, transport and report format, and was not attempted.
- **Tests:** `TestOpenOnFullDiskServesReadsAndResumes`, `TestCentreWithAFaultyDiskSaysSoCancelsAndResumes`,
  `TestAlarmsThatAnEarlierMigrationLeftOutEnterTheHistory`.

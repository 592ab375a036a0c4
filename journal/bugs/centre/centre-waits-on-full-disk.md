# A centre did not start on a full disk, and a migration left alarms out

- **Found by:** an independent model's test of f96d07f, from this project's own documents.
- **Symptom:** It waited at its start and could not cancel. The history lacked closed alarms beyond the newest million decisions of format
  1.
- **Cause:** Opening flushes the log, and pebble repeats that until it succeeds. The migration was bounded, to keep the start short.
- **Fix:** The centre opens read-only, and answers a cancellation from the member's reply. Older summaries are indexed in the background.
  Two tests of signals during the start now stall the disk instead of filling it.
- **Cost:** Not measured.
- **Alarms during an upgrade:** An upgraded centre raises `unconfirmed` for decisions that were open at towers of wire version 3, NO-GO ones included. Whether all members switched or one failed,
  it gets [only datagrams of an unknown version](../../decisions/undetectable-faults.md#centres), so without the alarm the second run would be a false all-clear. Reading them needs a second session, transport and report format.
  What must hold is the end state: no false alarm open, and no true one lost. On real processes, two towers and two centres of f96d07f were upgraded in the documented order, with 105 decisions
  of seven kinds opened before and between the steps. Both centres ended with the 16 true alarms and no other. With SIGKILL in place of each drain no true alarm was lost and no false `unconfirmed` stayed,
  but 5 groups were `uncertain`, at their members too, as after any such kill. `TestActionScripts/alarms/an_upgrade` models the upgrade as a partition; it needed no fix.
- **Tests:** `TestOpenOnFullDiskServesReadsAndResumes`, `TestCentreWithAFaultyDiskSaysSoCancelsAndResumes`,
  `TestAlarmsThatAnEarlierMigrationLeftOutEnterTheHistory`.

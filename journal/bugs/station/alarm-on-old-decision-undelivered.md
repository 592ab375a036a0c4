# An alarm on an old decision never reached a centre

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** A conflicting result on a decision of 2 hours before was missing after an outage with a station's restart, or after a
  restore.
- **Cause:** A station resumed from a creation time, but a record of any age can change.
- **Fix:** After that scan it also scans the older records, and sends those with an alarm or a resolution, which covers each late change.
- **Alternatives:** An index by order of change would avoid the scan, but needs a change of every station's archive.
- **Cost:** After each restart a station reads its archive twice for each centre, in the background, at up to 5,120 records a second, and
  sends its past alarms again at 400 bytes a second. Not measured on a full archive.
- **Tests:** `TestChangeOfAnOldDecisionArrivesAfterARestartOrARestore`.

# An open alarm waited behind the history

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** After a centre's disk was replaced, a `failed` alarm arrived 306 s late.
- **Cause:** The scan went by ID, at the pace of the backlog.
- **Fix:** A station sends its open alarms from memory at once, and scans for other alarms before the rest. The original case now passes its
  limit of 40 s.
- **Cost:** One more read of the range. Not measured.
- **Tests:** `TestAlarmsOvertakeTheHistoryAfterADiskReplacement`.

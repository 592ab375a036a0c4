# A centre raised `unconfirmed` for completed decisions

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** 14 stations on 128 kbit/s at 60 decisions a second, with no fault.
- **Cause:** The reports, and the replies to the centre's one check, waited for the same budget. No reply in 2.4 s counted as lost contact.
- **Fix:** The timer [waits for a backlog](../../decisions/centre-coverage.md). The original case had 19 and 12 false alarms at the two centres just before this change, and none after it.
- **Cost:** If a group with a backlog goes dark after its execution, the alarm can come 15 s after its last report.
- **Tests:** `TestBacklogRaisesNoAlarmAndDelaysNoRealOne`.

# A decision stayed `recovering` at a centre

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** With all members dark or emptied, `propose` waited without end, even after a resolution.
- **Cause:** Only a member's outcome ended that state.
- **Fix:** It is `unknown` from the centre's alarm or a resolution on, and `propose` exits with 16. In the original case that took 21 s.
- **Cost:** None expected; not measured.
- **Tests:** `TestWaitForADecisionWithNoReportEndsAtItsAlarm`.

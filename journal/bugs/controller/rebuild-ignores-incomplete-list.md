# A rebuilt state ignored that the list of decisions was incomplete

**Found by.** A model's reading of ea77f21.

**Symptom.** With no `state.json` and a damaged archive at the station, an interlock could be missing with no sign.

**Cause.** The page's `incomplete` was not read.

**Fix.** The controller logs an `ALARM` with the cause. The lost record's devices are unknown, and refusing all of them would stop the station for 25 hours.

**Cost.** None known.

**Test.** `TestRebuildOutlastsAFailingListAndReportsAnIncompleteOne`.

**A suspicion that was dismissed.** The rebuild does wait for as long as the list fails. It logs each attempt, goes on once one succeeds, and is not connected meanwhile, so its groups end in NO-GO. Starting without the interlocks could switch under an open alarm. A damaged archive does not fail the list.

# An API round trip above 1 s stopped all rechecks

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** An earthing switch that closed 4 s before `commit_at` was not cancelled, while the heartbeats still counted.

**Cause.** Two consecutive requests shared one timeout of 2 s.

**Fix.** Each has the heartbeat timeout, so rechecks work on any link on which the controller counts.

**Cost.** None known.

**Test.** `TestUnsafeActionIsCancelledOverASlowLink`.

**A further test.** An independent model's test of ea77f21 missed a cause 0.8 s before `commit_at` in 4 of 10 trials, at a round trip of 0.5 s. The check waited for the two requests that renew its approval, so the next one was skipped.
The renewal now runs by itself, and the continuous reads start two round trips earlier. `TestRecheckDoesNotWaitForTheRenewalOfItsApproval`.

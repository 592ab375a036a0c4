# An API round trip above 1 s stopped all rechecks

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** An earthing switch that closed 4 s before `commit_at` was not cancelled, while the heartbeats still counted.

**Cause.** Two consecutive requests shared one timeout of 2 s.

**Fix.** Each has the heartbeat timeout, so rechecks work on any link on which the controller counts.

**Cost.** None known.

**Test.** `TestUnsafeActionIsCancelledOverASlowLink`.

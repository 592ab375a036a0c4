# A returning controller released the levels before its check

**Found by.** An independent model's test of 6542250.

**Symptom.** Its earthing switch closed while it was away. It reconnected at `commit_at`, its cancellation was too late, and the other member switched alone.

**Cause.** The approval outlived the connection that gave it.

**Fix.** `gonogo-controller` repeats its yes after each check and says so. The station voids its approvals whenever it connects or resumes its heartbeats.

**Attempts and alternatives.** Checking before connecting would delay the `execute` of other decisions. An approval that expires would turn a busy gateway into NO-GO.

**Cost.** One more request a second for each pending decision. A reconnection holds the levels for up to a second and a check.

**Test.** `TestReturnedControllerMustApproveAgain`.

**A further test of the fix.** An independent model's test of 1f8f3af got NO-GO in 7 of 12 decisions from a reconnection 0.7 s before `commit_at`, since the next yes came too late. After a reconnection the controller now checks and approves every 100 ms. `TestReconnectionBeforeCommitAtRenewsTheApproval`.
The same test paused the controller in the middle of a check, which then approved from old reads. A check now approves only if it began at most 2 s earlier by the station's clock, at the cost of one more request. `TestCheckThatSpansAPauseRenewsNoApproval`.

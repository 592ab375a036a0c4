# A retry at a centre was refused right after exit code 3

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 48ef215, on real processes. Not fixed. The fix for [a queued retry](queued-retry-switches-after-exit-3.md) caused it.

- **Symptom:** `get` exited with 3, and a retry at a centre right afterwards was refused, in 5 of 5 runs: if that centre's clock was 2 s behind, or if its link took 0.1 s and the read was at a member. Nothing switches, and a later request runs.
- **Cause:** The member compares the time of its answer with the earliest time that the centre's request can have had. That is early by the way back of a ping, and by a slow centre's error beyond twice `max_clock_error`.
- **Why it stays:** A later bound would let a retry from just before the answer switch. Left to try: the call names the centre's own last ping about the action, which orders the two without clocks.
- **Test:** `TestKnownIssueRetryAtASlowCentreRightAfterADenialIsRefused` in `internal/centre`.

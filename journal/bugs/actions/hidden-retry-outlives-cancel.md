# A retry that an outage had hidden switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found in a search for other paths of the quorum bugs, on the virtual clock.

- **Symptom:** The initiator of a retry with a changed group lost its link just after opening it. The other members confirmed a cancellation, the link returned, and the retry switched.
- **Cause:** The quorums intersected, but only the cancellation looked for the retry. A left-out member accepted a retry that its own cancellation covered.
- **Fix:** That member's answer ends the retry. Each member that a cancellation asks [saves it](cancellation-answered-before-sync.md) before it answers. A centre tries the first attempt's other members for 0.9 s.
- **Cost:** One write at each member that is asked. Unmeasured.
- **Test:** `TestRetryThatReachesTheQuorumAfterACancellationNeverSwitches`, `TestCancellationOfARetryReachesTheMembersThatItLeftOut`, in `internal/centre`.

# One half of a group confirmed a cancellation while the other half switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** In a partition, `cancel` exited 0 and `get` 3 on one side, and a retry on the other side switched.
- **Cause:** Retries broke a tie by the lowest ID, and the other callers by the initiator. Centres and added members also counted the members of the named retry, not of the first attempt.
- **Fix:** One `Attempt.HasQuorum` for all, and one `decision.CheckQuorum` for stations and centres. An added member learns the first attempt from the answers.
- **Cost:** A centre's cancellation takes one more round trip. Unmeasured.
- **Test:** `TestOnlyOneHalfOfAGroupIsAQuorum`, `TestQuorumIsCountedInTheFirstAttempt`, in `internal/centre`.

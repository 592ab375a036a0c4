# A repeat failed with `internal` at a member that had missed the proposal

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's check of recorded load on ea77f21: 2 of 375,149 calls.

**Symptom.** The answer was 500, "this station is not a known member of decision", with the ID of the first decision.

**Cause.** Before it refuses a request with a key, a station asks the members. One named the first decision, and the station began to fetch it. The call read the decision at once, and a station that has not restarted answered `not_found` for any ID without a record.

**Fix.** While a station fetches a decision that a member has shown to include it, the decision is `recovering`.

**Attempts.** The first version made a cancellation at such a station `too_late`, which `TestRandomOperatorsAndFaults` found. A cancellation still treats the decision as one whose proposal is under way.

**Cost.** Any other call for that ID gets `recovering` or `unavailable` in place of `not_found` meanwhile.

**Test.** `TestRefusedRepeatAtAMemberThatMissedTheProposalReturnsTheFirstDecision`.

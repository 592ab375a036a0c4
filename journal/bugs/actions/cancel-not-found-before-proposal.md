# A member refused a cancellation as not_found, and then switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. In a burst with no fault, its invitation was still queued at a relay.

**Cause.** The member took a missing record for a decision that did not exist.

**Fix.** It fetches the spec from the initiator or a neighbour, saves its NO, and tells the members directly. If the initiator is silent the answer is `unavailable`.

**Cost.** The cancellation of an unknown ID takes a round trip, or 1 s.

**Test.** `TestMemberCancelsBeforeItsProposalArrives`.

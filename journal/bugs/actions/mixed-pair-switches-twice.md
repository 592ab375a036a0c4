# A pair with one member on ea77f21 switched twice

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** In a partition each member of a pair retried one attempt with a replacement, and both retries switched.
- **Cause:** ea77f21 gives the tie to the initiator, and debb000 gave it to the lower ID, within one wire version.
- **Fix:** A member goes on alone only if both rules allow it: with a key, it must be the initiator and have the lower ID.
- **Cost:** If the member with the higher ID has opened the attempt, neither can replace the other. A centre opens at the lower ID if that answers.
- **Why that is a limit:** `TestMemberOfAPairWithTheHigherIDKeepsItsSilentPartner` has two runs that the higher ID cannot tell apart. In one its partner is dead. In the other the partner has opened the same key, and has switched with a replacement. So at most one fixed member can go on alone. The lower ID cannot do so in the other's attempt, since ea77f21 gives that to the initiator. That half has a fix once no fleet mixes with that build (`TestKnownIssueLowerIDOfAPairCannotReplaceItsDeadInitiator`). A partner's yes would rule out the second run, but a dead partner has not voted, and a closed record does not keep the others' votes.
- **Test:** `TestPartnerOfAPairDoesNotRetryWithoutTheInitiator`, in `internal/station/recovery`.

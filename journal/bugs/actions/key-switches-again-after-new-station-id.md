# A key switched again after a member had been removed and added again

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** The identical request switched again at a centre, although the centre and two members held the first decision.
- **Cause:** The tag that links a key across nodes is a digest of station IDs, and the returning row has a new one. The wider search ran only for a name that the fleet lacks.
- **Fix:** It also runs if a member's ID is above a removed one, and a match is a `conflict`. The returning station has no record, so the other members also look for the key with each removed ID in place of the initiator, and vote no.
- **Cost:** In a fleet with removed rows, one index read for each member and each of up to 128 removed IDs at an opening with a key, and one for each such ID at a vote. Unmeasured.
- **Test:** `TestKeyDoesNotSwitchAgainAfterAMemberHasGotANewID`, in `internal/centre`.

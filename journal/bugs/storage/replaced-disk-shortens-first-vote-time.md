# A ready station with a replaced disk shortens `vote_time`

The open part is closed: the station now [asks its tower's initiators in advance](../../decisions/pause-verification.md) (`TestReplacedDiskInACutTowerGetsTheWholeVoteTime`).

**Found by.** An independent model's test on real processes. ea77f21 does not have it.

**Symptom.** With a delay of 150 ms, a decision that opened as soon as the station was ready left its controller 0.5 s of a `vote_time` of 1 s. A timely yes came too late, and the decision was NO-GO.

**Cause.** Until another tower has agreed with its clock, the station [asks the initiator](second-vote-after-disk-loss.md) before it proposes, and the plan lacks that round trip.
That lasts for up to an hour if the other towers are out of reach, or run ea77f21, which never reports its clock as steady for this check.

**Fix.** The station is not ready until that agreement, for at most 4 s from its start. It joins decisions meanwhile, as before. `TestReplacedDiskGetsTheWholeVoteTimeAsSoonAsItIsReady`.

**Cost.** Readiness comes up to one round trip to another tower later, or 4 s after the start if none answers.

**Still open** if no other tower agrees by then. The question prevents a second vote, which is worse than a NO-GO. Keeping the station out of decisions until the agreement [was undone](../network/first-start-ignores-other-towers.md).
Proposing to the controller during the question was rejected: if the decision then proves old, the controller holds an interlock for a proposal that gets no outcome.
Left to try: a plan that includes the round trip, which needs the initiator to know of the doubt.

**Test.** `TestKnownIssueReadyReplacedDiskLosesARoundTripOfVoteTime`.

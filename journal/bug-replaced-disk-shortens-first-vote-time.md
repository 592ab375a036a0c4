# A ready station with a replaced disk shortens `vote_time` (open)

**Found by.** An independent model's test on real processes. ea77f21 does not have it.

**Symptom.** With a delay of 150 ms, a decision that opened as soon as the station was ready left its controller 0.5 s of a `vote_time` of 1 s. A timely yes came too late, and the decision was NO-GO.

**Cause.** Until another tower has agreed with its clock, the station [asks the initiator](bug-second-vote-after-disk-loss.md) before it proposes, and the plan lacks that round trip.
That lasts for up to an hour if the other towers are out of reach, or run ea77f21, which never reports its clock as steady for this check.

**Not fixed.** The question prevents a second vote, which is worse than a NO-GO. Keeping the station out of decisions until the agreement [was undone](bug-first-start-ignores-other-towers.md).
Left to try, for lack of time: a short delay of readiness, which would cover only the first round trip, and a plan that includes the round trip, which needs the initiator to know of the doubt.

**Test.** `TestKnownIssueReadyReplacedDiskLosesARoundTripOfVoteTime`.

# Replaced disks vouched for what they had lost

**Found by.** An independent model's audit of the journal and the manual of 5ae720cf.

**Symptom.** One detected disk loss let a pair's action switch twice. So did the loss of a quorum of a larger group. A member that had switched alone, and lost its disk while the
whole fleet's clocks were slow, let a retry switch again: in 20 of 32 simulated cases, with steps of 15 s to 5 minutes.

**Cause.** A pair's lower ID was a quorum, so one disk held a retry. A reply from the whole group was complete, whatever its disks. And a replacement vetoed an attempt that it
had no record of once `vote_by` had passed since its start, if the clocks dated that attempt later.

**Fix.** A pair's quorum is both members. The whole group counts only while no quorum has lost its disks since the earliest attempt. A known replacement vetoes no proposed attempt
that is dated within an hour after its loss.

**Failed attempt.** Keeping the lower ID as a quorum, and never counting a replacement. The search switches twice all the same, since a first attempt runs no round.

**Cost.** While one member of a pair is down, a retry is `unavailable`, a cancellation is incomplete, and exit code 3 is 13. Until now that held only for the lower ID.
An action whose quorum has lost its disks has no further retry: 5 of the 60 seeds of `TestRandomAttemptsAndFaultsSwitchAtMostOnce`. Counting those as successes loosened its threshold.
It now runs each again with the quorum's disks kept, and counts only switches: 55 of 60, against 56 at 5ae720cf.

A station that is added to a running fleet looks like a replacement. A group of only such stations gets `timeout` in place of `invalid` or `infeasible`, for `retention_days`
(`TestKnownIssueRefusalTimesOutIfEveryMemberWasAddedToARunningFleet`). Letting a centre's reply confirm the refusal was tried: a centre does not know that its own disk is
new, and so confirmed the refusal of a step that had switched.

**What remains.** In a fleet whose slow clocks make it seconds old, an empty disk looks like a first one, and is no known replacement
(`TestKnownIssueLostSwitchIsRetriedWhileSlowClocksMakeTheFleetLookNew`).

**Tests.** The searches of 2 members with a disk loss, the scripts "a pair retries only with both members" and "the whole group vouches for nothing once a quorum has new disks",
and `TestLostSwitchIsNotRetriedWhileEveryClockIsSlow`.

# A later drain became the cause of a NO-GO

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A member was cut off and missed a proposal. It was drained long after the NO-GO, and then saved the reason `draining`, which a centre preferred to the timeout.

**Cause.** The disk said that the last stop was a drain, but not when.

**Fix.** The store keeps that time in the file `DRAIN_TIME`, which earlier releases ignore. A decision whose votes were due before it gets `no_local_vote`, as it would have without the restart.

**What remains.** A crash leaves no time, so a station cannot tell a missed proposal from one that arrived while it was down, and still abstains with `restarted` (`TestKnownIssueLaterCrashBecomesTheCauseOfANoGo`).
A fix needs a write every few seconds at an idle station, or a history of contact at the centre.

**Tests.** `TestLaterDrainIsNotTheReasonOfAMissedProposal`, `TestDrainTimeSurvivesARestart`.

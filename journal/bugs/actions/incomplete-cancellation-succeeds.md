# `cancel` succeeded although it was incomplete, or too late

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** `cancel` exited with 0 when one member had confirmed, which 195 of 300 simultaneous cancellations at a centre did with no fault. It also exited with 0
for a decision that was executed and had failed.

**Cause.** One confirmation sufficed after 1 s, and a failed attempt counted as ended.

**Fix.** Without a quorum the answer is `timeout`, with the cancellation and the members that have it. A failure of the named attempt or a later one is `too_late`.
An earlier failure is not, since the caller then stops a retry of it.

**Failed attempt.** Waiting the usual 4.5 s left 81 of 300 incomplete on the virtual clock (20 stations, 256 kbit/s), because the centre paces its requests to each station.
The round now lasts up to 9 s while a silent member is replying to other rounds, and all 300 are complete. A burst that needs longer still gets `timeout`.

**Cost.** A crew at a station that is cut off gets its answer after 4.5 s in place of 1 s. The attempt ends at once, as before.

**Tests.** `TestSimultaneousCancellationsAtACentreAreComplete`, and the scripts "a member that is cut off can cancel" and "a cancellation after a failed execution is too late, and stops its retries".

## A neighbour

A restarted member cannot vote no, since it does not know whether it has claimed a level. Alone it answered `too_late` long before `commit_at`, after 1 s, although any other
member could still cancel. It now waits for those, and answers `timeout`. The script is "a restarted member alone does not say before commit_at that a cancellation is too late".
If every member has restarted the answer is still `too_late`, although nothing switches. A proof would need a sync before each first claim.
The test is `TestKnownIssueCancellationIsTooLateBeforeCommitAtOnceEveryMemberHasRestarted`.

An independent model then found the same answer at a member whose syncs took 1.5 s. It had voted no just before `commit_at`, and the others replied first that they had claimed level 0.
The call now waits for its own station, and for every member if it began before `commit_at`. The script is "a member with a slow disk can cancel until commit_at".

# A retry switched despite a conflicting `switched` or a resolution

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of f96d07f.

**Symptom.** Equipment switched twice. The retry left out the member with the report, named a later attempt, was repeated after a timeout, was past `commit_at`, or opened while the report waited for its sync. A centre also ignored its own undelivered resolution.

**Cause.** Evidence counted only on the voter's own disk and only until `commit_at`. A centre checked only the attempt in `retry_of`, and only at a key's first use.

**Fix.** The package `retry` asks the members of every known attempt and the operating centres, before the opening and until the retry ends. A member claims no level before its check is cleared, and none after it has evidence. Every batch passes that test before its sync, and reads include unsaved changes. Members pass a conflicting result on. A centre finds the whole action through an index by tag. A member that already has GO executes and sets `conflicting_result_by`.

**Attempts and alternatives.** Passing the result on was not enough alone: a member that had GO can be cut off with it, so the retry waits for that member or a resolution. Waiting for every left-out member would end the retry without a dead one. The first version skipped the timeout for missing votes while its check was open, and a pause past both timeouts then looped without end (`TestUnclearedRetryWithMissingVotesEnds`).

Two limits remain, each with two runs that no member can tell apart. An abort that is lost after GO looks like no abort. A cut-off centre, or a cut-off member without GO, that holds the only evidence looks like a dead one that holds none.

**Cost.** One run on real processes, five members: the opening call took 4 ms with the same group, 0.1 s with left-out members that answer, 1.0 to 1.2 s with a dead one, and 3.2 s to refuse. A dead member that had GO now needs a resolution. Simulated at 20% loss, 60 of 60 retries with 39 of 40 members had GO, and 60 of 60 with 10 of 40. A reconciliation state has one more byte. The size of the centre's index is unmeasured.

**Test.** `TestConflictingResultStopsARetryWithoutItsMember`, `TestConflictingResultOutlivesItsMember`, `TestConflictingResultAfterCommitStopsTheLevelsOrRaisesAnAlarm`, `TestUnsavedConflictingResultStopsARetry`, `TestRetryWaitsOnlyForADeadMemberThatMayHaveHadGo`, `TestEvidenceAtTheCentreStopsARetryOfAnyAttempt`. Three earlier tests expected a retry to open and end as `duplicate`, and now expect its refusal. A fourth cuts the member off during the opening, and so still tests its vote.

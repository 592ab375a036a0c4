# The limit on the last check's age cancelled sound orders

**Found by.** An independent model's test of 36c9022.

**Symptom.** Of 40 ties 0.7 s apart on a 60 ms gateway, 4 to 9 were cancelled as too busy, and 5 to 13 raised `unconfirmed`. A lone action with 1.25 s of reads was cancelled in 1 of 20 cases. dbb088a completed all.

**Cause.** The fix for [starved checks](busy-gateway-starves-last-check.md) added a second check beside the waiting one, and spent its precedence on a read-back of a device that was still travelling. These filled the gateway. Its timer also existed only while a check ran, so it could start 0.7 s late.

**Fix.** No request is added: a waiting one is promoted at its `PromoteAt`, which is 2 s before `commit_at` for a missing check, and after 1 s for a vote and 2.5 s for a read-back. A check's age counts from its first request, not from the start of its wait. No check starts in the second before it would count, and a task whose check was too early keeps checking.

**Failed attempt.** With promoted requests served in the order of promotion, read-backs delayed the last checks, and 7 of 30 ties 0.5 s apart were cancelled. With 3 s of `PromotionSlack` for read-backs all 30 completed (real processes, one run each).

**Cost.** On a saturated connection a result can come about 2.5 to 5.5 s after the device is in position. A cause that arises 3 to 5 s before `commit_at` can cancel up to 1 s later.

**Test.** `TestRecheckLeavesNoOverdueCheckToTheNextRound`, `TestLaterReadBackPrecedesWaitingChecks`, `TestQueueServesPromotedRequestsByTheirSlack`.

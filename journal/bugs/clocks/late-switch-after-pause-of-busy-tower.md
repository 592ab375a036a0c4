# A busy tower switched late after a pause, with no cut

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's load test on real processes, as a lead, and its test of 25a93a2.

**Symptom.** A tower's machines were paused for 5 s, and its members then executed 5 to 6 s late although other towers were in reach. With 200 orders due in 30 minutes and 5 due at once, all 20 executions were late on real processes.
Simulated on dbb088a: 714 late executions with 400 decisions due. A restart after the pause did the same (16 of 20).

**Cause.** After its relay reports a pause, a member asks for the age of each decision separately, and `execute` waits at most 2 s for an answer. The budgets for control messages dropped most requests.

**First attempt.** All requests were urgent for 2 s. That held up to about 100 decisions. Beyond that they overflowed the 16 KiB backlog of a link, oldest first.

**Fix.** Three rules, none of which depends on K:

- Only 2 to 12 decisions of a member ask urgently at a time, fewer in a larger tower, and only other towers. They are in turn the one that is due first by its public times, and the newest with a level. The others wait 1 s. A restart uses the same queue, without that wait.
- A lag that a member's answer proves also moves the older waiting decisions of that member, if the own wall clock did not step between them. Its next answer confirms them. Only a decision's own answer ends its check.
  The decision that was asked about must have level 1, which shows that the sender's timers have passed a clock check.
- Any other waiting decision with a member in another tower keeps its timers, and does not execute without its own answer if that lag would put it after its window.

**Rejected.** Moving the timers of every open decision by the proven lag. One that was opened after the pause would close early, which can reveal K. One whose members were all paused would move at only some of them.

A fixed 12 decisions for each member was too many for a tower of 30: of 1,160 executions 9 were late, and 839 were missed after a pause that ended in time.

**Four bugs in the fix,** from an independent model's test on real processes:

- A member that had corrected an order across towers passed that lag to an order inside the paused tower, at the asking member only, so the two switched 5 s apart. A lag now passes only to a decision that spans every tower of the
  one that was asked about (`TestPausedGroupOfOneTowerExecutesTogether`).
- Orders with a dark tower took all urgent turns, and one with a live member executed late. A turn now counts for 0.75 s, members that were not yet asked go first, and each tower that was not gets a further turn
  (`TestOrdersWithSilentMembersLeaveUrgentRequestsToOthers`).
- An agreement also ended the checks of newer decisions. If its sender had shared the pause, they never asked their member in a third tower, and switched late (`TestAgreementOfAPausedMemberEndsNoOtherCheck`).
- After a rollback the same rule kept them from learning that a member held their results, and `execute` was repeated (`TestRollbackInsideTheWindowOfManyOrdersRepeatsNoExecute`). The rule is gone.

**Cost.** A member with hundreds of decisions due at once, in groups that share no remote member, can get `missed` where a quicker answer would have let it execute on time. Urgent requests also follow a restart of the process.

**Tests.** `TestPausedTowerWithManyDecisionsDoesNotExecuteLate` and `TestTowerWithManyDecisionsThatResumesInTimeExecutesAll` (9 of their first 11 cases failed before), `TestRandomSharedAgeMovesNoOtherDecisionOutsideItsWindow`.

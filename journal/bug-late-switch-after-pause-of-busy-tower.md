# A busy tower switched late after a pause, with no cut

**Found by.** An independent model's load test on real processes, as a lead. It was then reproduced in the simulator only.

**Symptom.** A tower's machines were paused for 5 s. One member then executed three decisions 5 to 6 s late, up to 7 s after it had resumed, although other towers were in reach.
No `missed` came for them before it lost its disk 3 to 8 s later. Simulated: no late execution with 10 decisions open, 15 with 30, and 263 with 80.

**Cause.** After its relay reports a pause, a member asks for the age of each decision separately. The budgets for control messages dropped most requests, and `execute` waits at most 2 s for an answer.
The requests after an execution share those budgets, which probably delayed `missed`; that was not traced.

**Fix.** For 2 s after such a report, the requests of a decision that has not executed are urgent. That does not depend on the time of execution, which can reveal K.

**Cost.** A burst of up to 4 small requests a decision and round, and their answers, outside the budgets, until one member of another tower agrees. The requests of a decision that is far from its execution count too.

**Still open.** Simulated, with all decisions due within 2.4 s: no late execution with 30, 80 or 200 decisions, 9 with 120, and about 600 with 400. The likely cause is the 16 KiB limit on a link's backlog.
Left to try, for lack of time: apply the pause that one answer proves to all decisions that were open during it.

**Tests.** `TestPausedTowerWithManyDecisionsDoesNotExecuteLate`, `TestKnownIssuePausedTowerWithHundredsOfDecisionsExecutesLate`.

**Later orders count too.** An independent model's test of 25a93a2 had 200 orders due in 30 minutes and 5 due at once. On real processes all 20 executions at the paused tower came 6.5 s late, and `missed` was raised.
With 100 later orders none was late. Every open decision's request is urgent, oldest first, so the due ones wait. Ordering them by the public deadline is also left to try (`TestKnownIssuePausedTowerWithManyLaterOrdersExecutesLate`).

# A stream of orders starved the last check

**Found by.** An independent model's test of 6f31fcd.

**Symptom.** With two orders a second on a 60 ms gateway, a pending one went unchecked for up to 11 s. An earthing switch that closed 4 s before `commit_at` was missed in 3 of 6 orders, and the other member switched alone.

**Cause.** The plan covers only windows. All other reads share the rest of the connection with no limit, and a missing reading passed for a good one.

**Fix.** A check that began in the last 3 s before `commit_at` must have passed. With none at 2 s, the decision's check goes ahead of other background requests, and if that is too late it is cancelled. Checks after GO yield to the others,
and a waiting read-back goes before them, since ties that had closed also raised `unconfirmed`. The first version [cancelled sound orders](overdue-check-cancels-sound-orders.md).

**Cost.** A decision is cancelled if windows fill its connection for the whole of that time.

**Test.** `TestStarvedCheckStillCancelsBeforeCommitAt`, `TestFirstReadBackPrecedesWaitingChecks`.

# Two hundred pending orders cost new actions their commands

**Found by.** An independent model's test of 3acec17, on a machine that was short of CPU.

**Symptom.** With 200 later orders at one station, none of 14 new actions completed, and 5 had GO and no command.

**Cause.** Each holder's check planned the whole schedule every second, in quadratic time, with a mutex that the event loop needs.

**Fix.** It plans only the operations that are linked to its own by gaps of less than 5 s. The others count only with their slowest reads.
An independent model's test of 36c9022 then showed the same with orders 4 s apart, which are all linked. So a pending decision is now planned again only in the last 10 s before its `commit_at`, or when its reads become slower.

**Cost.** An order that no longer fits its window may be cancelled only 10 s before `commit_at`. Hundreds of orders that follow each other within 5 s are still planned together, but by few holders.

**Test.** `TestRecheckEstimatesOnlyTheOperationsNearItsTime`, `TestOnlyADecisionNearCommitAtIsPlannedAgain`.

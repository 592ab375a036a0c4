# Two hundred pending orders cost new actions their commands

**Found by.** An independent model's test of 3acec17, on a machine that was short of CPU.

**Symptom.** With 200 later orders at one station, none of 14 new actions completed, and 5 had GO and no command.

**Cause.** Each holder's check planned the whole schedule every second, in quadratic time, with a mutex that the event loop needs.

**Fix.** It plans only the operations that are linked to its own by gaps of less than 5 s. The others count only with their slowest reads.

**Cost.** None known. Hundreds of orders that follow each other within 5 s are still planned together.

**Test.** `TestRecheckEstimatesOnlyTheOperationsNearItsTime`.

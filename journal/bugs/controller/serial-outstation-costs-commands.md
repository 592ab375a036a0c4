# An outstation that runs one command at a time cost commands

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** A second direct command was refused for good. A breaker lost its command while another action's disconnector travelled, and was then barred.

**Cause.** Only a refused select was repeated, and the time until the termination entered no plan.

**Fix.** A refusal during another command of this controller is repeated, also that of an execute. Each command's run time is measured to its termination or its position, and saved. An action sends its slowest command last, and the plan adds the run times. See [the rules on evidence](../../decisions/equipment-evidence.md) for the default and its cost.

**Attempts and alternatives.** For Modbus, ten busy refusals in a row as the sign of such a server missed those that answer in 40 ms. It is now three with no refused read between them. A held command first counted as running, which made a serial outstation look parallel.

**Test.** `TestKnownBays`.

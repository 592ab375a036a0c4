# The vote misjudged shared command registers

**Found by.** An independent model's test of 6542250.

**Symptom.** It was yes while another device's unended pulse held the register, and no for three devices whose registers nobody else was using.

**Cause.** Only the action's own devices were tested for pulses, and a register's hold time was charged to the whole connection.

**Fix.** The output itself records an overdue end, and is a resource of its own in the schedule.

**Cost.** None known.

**Test.** `TestCommandDoesNotOverwriteThatOfAnotherDevice`, `TestSharedOutputDelaysOnlyTheCommandsThatUseIt`.

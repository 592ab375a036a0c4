# A dead bay kept the checks of a sound one from cancelling

**Found by.** An independent model's test of ea77f21.

**Symptom.** With six dead devices on the connection, an earthing switch that closed 1.5 s before `commit_at` was missed in 2 of 3 trials, and the other member switched alone.

**Cause.** Each round of the read-back spent a timeout on every dead device, ahead of the checks.

**Fix.** A round reads one silent device, in turn, and not shortly before any `commit_at` on its connection. A check for a vote ends at its first failed read.

**Cost.** After an outage the devices of an action are read back one after another.

**Test.** `TestDeadUnitsArePolledOneAtATimeAndNotBeforeCommitAt`, `TestVoteEndsAtTheFirstUnitThatDoesNotAnswer`.

**Alternatives.** Letting checks preempt those reads frees no serial bus. The first round after a bay's death, and each first read of a dead device for a vote, still delay the checks by their timeouts.

**What no fix can cover.** A bay that has just died looks like a sound one until a read of it is on the bus, and Modbus TCP cannot recall that read. Withholding the checks of one pending decision
near another's `commit_at` would miss its own causes. `TestKnownIssueFirstReadOfADeadUnitDelaysOtherChecks` keeps that case.

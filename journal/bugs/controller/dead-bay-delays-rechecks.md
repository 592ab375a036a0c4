# A dead bay kept the checks of a sound one from cancelling

**Found by.** An independent model's test of ea77f21.

**Symptom.** With six dead devices on the connection, an earthing switch that closed 1.5 s before `commit_at` was missed in 2 of 3 trials, and the other member switched alone.

**Cause.** Each round of the read-back spent a timeout on every dead device, ahead of the checks.

**Fix.** A round reads one silent device, in turn, and not shortly before any `commit_at` on its connection. A check for a vote ends at its first failed read.

**Cost.** After an outage the devices of an action are read back one after another.

**Test.** `TestDeadUnitsArePolledOneAtATimeAndNotBeforeCommitAt`, `TestVoteEndsAtTheFirstUnitThatDoesNotAnswer`.

**Alternatives.** Letting checks preempt those reads frees no serial bus. The first round after a bay's death, and each first read of a dead device for a vote, still delay the checks by their timeouts.

## The first reads of a bay that has just died

**Symptom.** At dbb088a, on real processes, three bays with pending decisions died 1.15 s before `commit_at`. The earthing switch of a fourth closed 0.1 s later, and the other member switched alone.

**Cause.** Modbus TCP cannot recall a read, so the cause cannot be read in time. The controller took the missing reading for a good one.

**Fix.** One request and 150 ms before `commit_at`, it cancels if stalled requests have held the connection for 0.7 s since the start of the last check that passed. The same run now ends in NO-GO.
A slow check that ends near `commit_at` also goes on to the continuous ones.

**Cost.** A sound bay's decision can be cancelled when others on its gateway die just before its `commit_at`.

**Test.** `TestCheckThatWaitsForADeadUnitCancelsBeforeCommitAt`, `TestSlowRoundOfChecksCancelsNothingWhileEveryDeviceAnswers`.

**Alternatives.** An age limit alone would cancel with no fault: a round of ten decisions on a 60 ms gateway takes 1.2 s. The first version took an age of 0.8 s together with any stall.
An independent model's test showed that one long-dead device then cancelled a fifth of the decisions on a busy gateway. `TestOneDefaultTimeoutCancelsNothingHoweverOldTheCheck`.

# An unanswered reset at the start blocked its command

**Found by.** An independent model's test of the [reset of stale pulses](lost-state-leaves-pulse-set.md), on real processes.

**Symptom.** A device executed the reset of a stale pulse, and its response was lost. Every action with that command got a no until the next restart.

**Cause.** The failed reset marked the output as overdue. The next reading showed it clear, so no further reset followed, and only a reset removed the mark.

**Fix.** A reading of clear removes the mark, unless a command of this process holds the output. `--check` also says that a start will write 0 to an output that is set, which would move a device that follows it.

**Cost.** None.

**Test.** `TestStalePulseWhoseResetGetsNoResponseBlocksNoCommandOnceItIsClear`.

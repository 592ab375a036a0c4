# A restarted tower skipped open windows

**Found by.** An independent model's test of f96d07f.

**Symptom.** After 3 s of downtime with right clocks, a tower skipped half of the executions whose windows were still open.

**Cause.** A restarted process lost its timers. It dated them by wall clocks, shortened the window by the samples' uncertainty, and waited for an age.

**Fix.** A decision's first write holds the boot ID and its monotonic creation time, and each proven pause updates it. Neither depends on K. A process of the same
boot uses those timers. It still asks for the age, since it has lost the samples that would show a pause, but stops waiting 0.5 s before the window ends.
The simulator's kill is now a restart of the process, as on real processes. The tests of wrong clocks run with that and with `RebootMachine`.

**Cost.** About 20 bytes in an unfinished record, and none in a finished one.

**Test.** `TestRandomTowerRestartInsideWindowExecutes`: 39 of 100 seeds failed before.

# A later drain turned a crash into `draining`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member that had been down after a crash reported `no_go` in place of `abstained`, if it was asked only after a planned restart.

**Cause.** The drain mark had no time.

**Fix.** It holds the start since which every process has ended in a drain.

**Cost.** A few bytes in a checkpoint. **Test.** `TestLaterDrainsDoNotTurnCrashIntoDrain`.

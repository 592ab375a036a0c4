# The Go sample could switch twice after a crash

**Found by.** An independent model's reading of f96d07f.

**Symptom.** The sample in docs/integrating/integration.md saved the stream's state after operating the breaker.

**Cause.** One comment covered all event types.

**Fix.** The sample saves first, and calls `WasLate`.

**Cost.** None known.

**Test.** `TestGoSampleSavesBeforeItSwitches` compiles both Go blocks of the page. It runs the first with an unwritable state, and again across an exit right after the command. It fails with the save removed. `TestNoCommandPrecedesItsRecord` covers the same order in `gonogo-controller`.

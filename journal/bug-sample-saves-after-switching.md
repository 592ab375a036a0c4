# The Go sample could switch twice after a crash

**Found by.** An independent model's reading of f96d07f.

**Symptom.** The sample in docs/integration.md saved the stream's state after operating the breaker.

**Cause.** One comment covered all event types.

**Fix.** The sample saves first, and calls `WasLate`.

**Cost.** None known.

**Test.** The sample is a fragment, and no test runs it. `TestNoCommandPrecedesItsRecord` covers the same order in `gonogo-controller`.

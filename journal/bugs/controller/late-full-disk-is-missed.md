# A disk that filled just before `commit_at` was missed

A disk that fails after `commit_at` [no longer costs the commands](dependencies-after-commit.md).

**Found by.** An independent model's test of 36c9022.

**Symptom.** The controller's disk filled 0.9 s before `commit_at`. It did not cancel and sent no command, and the other member switched alone. On a busy gateway a full disk went unnoticed for 11 s.

**Cause.** The continuous checks before `commit_at` only read the equipment. A regular check's failed write counted only once its starved reads had ended.

**Fix.** A check ends at its first failure, and repeats its write if the reads took over 0.5 s. In the last 2 s a separate task writes `state.json` every 100 ms, so neither a slow disk nor a slow gateway delays the test of the other.

**Cost.** Up to 20 more writes of `state.json` for each decision. Concurrent decisions can share a write.

**Test.** `TestDiskThatFillsDuringTheLastChecksCancels`, `TestFailedWriteDoesNotWaitForStarvedReads`.

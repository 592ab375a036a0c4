# A write of `state.json` that hangs before `commit_at` cancelled nothing

**Found by.** An independent model's test of ca74da5, in one run. It repeated at 1.3 and 1.0 s before `commit_at`.

**Symptom.** The controller's disk hung shortly before `commit_at`. The controller did not cancel and sent no command, and the other member switched alone.

**Cause.** A test write counted as failed only after 1.6 s, which was past `commit_at`. A write that has not ended also gives the plan no sample.

**Fix.** The last plan before `commit_at` cancels if the write in progress has lasted for 0.7 s. Two such writes would take nearly the whole window. Both cases now end NO-GO on real processes.

**What no fix can cover.** A write that has lasted for less by then looks the same as one slow sync, after which the action switches.

**Cost.** A single sync of over 0.7 s at that moment cancels the order. The controller's tests now keep `state.json` in memory, since a shared disk can have such syncs.

**Test.** `TestWriteThatHangsBeforeCommitAtCancels`.

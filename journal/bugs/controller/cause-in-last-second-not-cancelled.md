# A cause in the last second before `commit_at` was not cancelled

**Found by.** An independent model's test of 6542250.

**Symptom.** A lockout 0.4 s before `commit_at` gave a partial switch in 7 of 8 runs.

**Cause.** Checks came once a second, at any phase.

**Fix.** The last check before `commit_at` repeats its reads until then.

**Attempts and alternatives.** Waiting for a check that starts at `commit_at` would take time that the plan has given to the levels.

**Cost.** More reads for 1 to 2 s. A cause within one check and 50 ms of `commit_at` is still missed.

**Test.** `TestChecksContinueUpToCommitAt`.

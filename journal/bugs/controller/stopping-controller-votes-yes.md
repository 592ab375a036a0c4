# A stopping controller voted yes, and exited before the execution

**Found by.** An independent model's test of f4e43f1.

**Symptom.** On real processes with no standby, a decision that was proposed after SIGTERM reached GO, and only the other member switched.

**Cause.** The controller [works on until it exits](shutdown-blocks-standby.md), so its station saw no absence and started the levels.

**Fix.** While the stop waits, the controller votes no. It cancels a pending decision in the continuous checks before its `commit_at`, and leaves later ones to the next process.

**Cost.** Those decisions are NO-GO even if a standby would have executed them.

**Test.** `TestStoppingControllerLetsNoFurtherDecisionCommit`.

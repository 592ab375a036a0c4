# A controller that restarted just after GO missed its command

**Found by.** The check of an upgrade.

**Symptom.** Three members switched and one did not.

**Cause.** A stop waited only for operations that had begun.

**Fix.** It also waits for the decisions that are past `commit_at` and execute within 30 s, and votes no meanwhile.

**Cost.** A stop can take those 30 s. A crash still needs a standby.

**Test.** `TestStoppingControllerWaitsForTheExecutionOfACommittedDecision`.

# A test decision made the next action NO-GO

**Found by.** An independent model's test of 2f67561.

**Symptom.** On real processes with no fault, an action that was proposed 1 s after the `execute_at` of a test, or of a vetoed decision, got its votes too late.

**Cause.** The schedule kept a window for a decision that would never execute, and the vote's reads waited for it. Such entries were removed only by the next admission, which follows those reads.

**Fix.** After each addition and each event, the schedule keeps only the holders of interlocks. A NO-GO marks its entry as finished, so a check that is still running cannot add it again.

**Cost.** None.

**Test.** `TestDecisionThatWillNotExecuteDefersNoRequest`.

# `failed` for a closed breaker after an edit and a crash

**Found by.** An independent model's test of f96d07f.

**Symptom.** The restarted controller no longer had the action's text. It reported `failed`, and left the coil set.

**Cause.** The operation's record held only that text.

**Fix.** It holds the positions too. If their devices are gone, the controller reports nothing.

**Cost.** None known.

**Test.** `TestInterruptedOperationKeepsItsTargetsAcrossAnEdit`.

# The end of a pulse overtook its delayed command

**Found by.** An independent model's test of 6542250.

**Symptom.** The coil stayed set and the decision completed. A longer delay switched late with no alarm.

**Cause.** One confirmed write of 0 counted as the end, although the command had had no response.

**Fix.** After such a command the end is repeated for 5 s. Unless the device is seen to move inside the window, `switched` is withheld.

**Cost.** A lost response delays the result by 5 s, and can raise `unconfirmed`. A command that is held for longer is not covered.

**Test.** `TestPulseOfADelayedCommandIsEndedAgain`, `TestUnansweredCommandThatActsAfterTheWindowIsNotReported`.

**A further test of the fix.** An independent model's test of 1f8f3af showed that a standby forgot the unanswered command, and that one with no pulse could arrive after `failed`. The record now holds it, and no failure is final while it may arrive. Every interrupted Modbus operation thus reports 5 s later. `TestNextProcessKnowsOfAnUnansweredCommand`, `TestNoFailureIsReportedWhileACommandMayArrive`.

# A paused controller switched late, with no alarm

**Found by.** An independent model's test of f96d07f.

**Symptom.** A controller whose machine was paused over `execute_at` switched 4 to 8 s late. A second test got the same from 4 s of delay on a new API connection.

**Cause.** Local clocks stop with the machine, and one-way messages show no constant delay.

**Fix.** `Stream` reads the station's clock after each `execute`, and counts the rest of the window from before that request, less a tenth for a slewed clock. `Client.WasLate` reads it again after the commands. A late controller withholds `switched`, so the group raises `unconfirmed`.

**Attempts and alternatives.** Comparing the wall and monotonic clocks was rejected: the wall clock may be corrected only later, and a harmless step looks the same.

**Cost.** One request before and one after each execution, and a window of 1.8 s. A station that dies between sending `execute` and that request gives `failed`.

**Test.** `TestExecuteIsJudgedByTheStationsClock`, `TestPauseAfterTheLastCheckIsDetected`, `TestLateCommandIsNotReportedUntilAnOperatorHasChecked`.

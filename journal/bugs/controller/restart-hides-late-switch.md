# A restart hid a late switch

The doubts below are replaced by [a proof](switched-without-proof.md), which also covers the open case.

**Found by.** An independent model's test of 6542250.

**Symptom.** After a pause, an outage of the API and a restart, a switch 5 s late completed.

**Cause.** Lateness was recorded only once the station had confirmed it.

**Fix.** The doubt is recorded before asking, and removed by the answer. It reaches the disk within a second, or at a shutdown.

**Attempts and alternatives.** Recording it before the command would make every crash during an operation an alarm.

**Cost.** A restart while the station is unreachable after a timely switch raises `unconfirmed`.

**Test.** `TestUnconfirmedTimeOfACommandIsRecorded`.

**A further test of the fix.** An independent model's test of 1f8f3af got a false `unconfirmed` from SIGTERM inside the window. The first question to the station now outlasts a shutdown. `TestShutdownDoesNotMakeATimelyCommandLate`.

## A crash before the command's timeout

**Found by.** An independent model's [check of the equipment path](../../decisions/equipment-check.md), on real processes at b329a390, with both protocols.

**Symptom.** A gateway held a command for 4 s, and the controller was killed 0.25 s after sending it. The next process read the new position, and the decision completed with a switch 2 s after the window.

**Cause.** A command is recorded as unanswered only at its timeout.

**Fix.** If the next process reads a device in its old position, it withholds `switched`.

**Cost.** A crash during the travel of a device that shows no intermediate position raises `unconfirmed`.

**Still open.** If the device moves before the next process reads it, nothing shows when. Only the alarm at every crash, rejected above, would cover that.

**Test.** `TestDeviceThatStartsToMoveAfterARestartMayBeLate`, `TestKnownIssueCommandThatActsLateWhileTheControllerIsDownCountsAsTimely`.

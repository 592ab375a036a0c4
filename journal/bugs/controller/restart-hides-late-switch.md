# A restart hid a late switch

**Found by.** An independent model's test of 6542250.

**Symptom.** After a pause, an outage of the API and a restart, a switch 5 s late completed.

**Cause.** Lateness was recorded only once the station had confirmed it.

**Fix.** The doubt is recorded before asking, and removed by the answer. It reaches the disk within a second, or at a shutdown.

**Attempts and alternatives.** Recording it before the command would make every crash during an operation an alarm.

**Cost.** A restart while the station is unreachable after a timely switch raises `unconfirmed`.

**Test.** `TestUnconfirmedTimeOfACommandIsRecorded`.

**A further test of the fix.** An independent model's test of 1f8f3af got a false `unconfirmed` from SIGTERM inside the window. The first question to the station now outlasts a shutdown. `TestShutdownDoesNotMakeATimelyCommandLate`.

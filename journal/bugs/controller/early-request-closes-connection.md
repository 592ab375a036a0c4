# Two faults of devices that need a gap between requests

**Found by.** An independent model's test of 5ae720cf, as leads.

**Symptom.** A server that closes on an early request lost commands after a yes. After an outage, a device that needs 150 ms made its vote take 4 s.

**Cause.** The measurement passed on a new connection, and the command reused one. Each new measurement began at a gap of zero.

**Fix.** A device that has passed only on a new connection gets one for each command. A measurement begins at the gap that has last passed.

**Cost.** A gap shrinks only at a restart.

**Test.** `TestServerThatClosesOnAnEarlyRequestGetsEachCommand`, `TestVoteAfterAnOutageDoesNotMeasureTheGapFromZero`.

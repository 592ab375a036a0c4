# An old response passed the last check

**Found by.** An independent model's test of 5ae720cf, on real processes. lib60870 showed it too.

**Symptom.** A breaker closed onto an earthing switch that had been closed for 25 s.

**Cause.** An outstation repeats its unacknowledged responses on the next connection, and the driver took the first for its own. A Modbus unit with only one read had no barrier, and could take a late response likewise.

**Fix.** On a new link the driver sends one interrogation, discards every response until the link is silent, and sends another. On an old link it never has two open for one group. No command uses a link before that. Every Modbus unit with one shape of read gets the spare barrier.

**Attempts and alternatives.** A new originator address for each request would be exact, but an outstation need not mirror it and may filter by it. Several old responses with events between them needed [a further rule](event-backlog-passes-old-response.md).

**Cost.** A reconnection takes two more response times and 50 ms.

**Test.** `TestKnownBays`, `TestUnitWithOneReadSendsABarrierAfterALostRequest`.

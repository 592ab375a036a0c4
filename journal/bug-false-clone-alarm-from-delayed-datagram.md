# A long-delayed datagram raised a false clone alarm

Admitted in [sessions.md](sessions.md), and listed by an independent model's test of f96d07f.

**Cause.** One datagram of a process, 2 s after its successor's handshake, counted as a sign of life.

**Fix.** Such datagrams must span 0.5 s. A clone that has lost its address is detected that much later; its payloads are dropped meanwhile.

**Test.** `TestDelayedBurstFromBeforeRestartIsNoConflict`.

**Open.** Datagrams that are delayed separately still raise it (`TestKnownIssueSeparatelyDelayedDatagramsRaiseCloneAlarm`). They carry no time, so they equal those of a live
holder that cannot receive. A false alarm costs 12 s of a cut link, and a missed clone can vote twice.

# A long-delayed datagram raised a false clone alarm

Admitted in [sessions.md](../../decisions/sessions.md), and listed by an independent model's test of f96d07f.

**Cause.** One datagram of a process, 2 s after its successor's handshake, counted as a sign of life.

**Fix.** Such datagrams must span 0.5 s. A clone that has lost its address is detected that much later; its payloads are dropped meanwhile.

**Test.** `TestDelayedBurstFromBeforeRestartIsNoConflict`.

**No fix exists** for datagrams that are delayed separately. In one run a process sends some datagrams and crashes, and the network holds them until after its restart. In the other
its machine is paused with its clocks, a clone takes its address, and it sends the same datagrams when it resumes. The observer gets the same bytes at the same times, even
if they carried the sender's time. Waiting for more of them only moves the limit, and leaves a clone undetected for longer.
A false alarm costs 12 s of a cut link, and a missed clone can vote twice, so the alarm stays (`TestSeparateLateDatagramsAreAConflictThatEnds`).

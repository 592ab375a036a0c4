# Probes of about 200 peers cut a busy station off

**Found by.** Seed 5020 of the `faults` family, in which a restarted station was still `recovering` 14 s after a deadline.

**Cause.** The station was in most decisions of its area, and had a primary link of 61 kbit/s. After a restart some 350 peers asked for its outcomes, and its budget allowed about two replies a second. So about 200 of them
also tried it directly. That should end after a few seconds, but two rules kept each link probing on both paths, and both of the station's links overflowed. After a second restart it had no session with its relay for 40 s.

- A fragment that has been sent stays until it is acknowledged, and counted as a reason to probe long after its message had expired.
- The response to a handshake started 4 s of probing. That outlasted the next suspicion, whose handshake started it again. An overloaded station answers handshakes, which skip its schedule, and acknowledges no frame.

**Fix.** An expired message is no reason to probe, and a response extends the probing by one timeout only.

| Simulated, one run each | Datagrams a second to the station, from 60 s in steps of 10 s | Late results | With seed 3 |
|---|---|---|---|
| Before | 1,577, 1,697, 1,808, 1,920 | 5 | |
| Direct attempts without repeats | 1,174, 1,346, 1,336, 1,387 | 4 | |
| Direct attempts 20 s apart | 1,322, 1,609, 1,679, 1,733 | 17 | |
| Expired messages only | 1,448, 1,566, 1,431, 686 | 0 | 31 |
| That, and attempts 20 s apart | 1,138, 1,475, 1,233, 363 | 0 | 30 |
| **Both fixes** | 826, 734, 201, 25 | 0 | 0 |

**Wrong guesses.** That the station's requests waited behind its own backlog: they left, and none arrived. That the attempts came too often: one was enough to start a link that never stopped.

**What remains.** The first attempts of all peers still overflow the narrow link for about 30 s.

**Tests.** `TestExpiredMessageEndsTheProbesOfASilentPeer`, `TestHandshakesAloneDoNotKeepALinkProbing`.

## Two other late answers

**`pending` at a paused station.** A request that has waited through a pause is served before the outcome is synced, and promise 4 forbids showing it earlier. The answer changes with that sync
(`TestPauseOverDeadlineShowsPendingOnlyUntilTheSync`). A request could wait for the sync, but `pending` denies nothing, and a station whose clocks were stopped too cannot know that the deadline has passed.

**3 late results in each run on [many machines](../../decisions/many-machines.md)** were not traced, since the records were not kept. Those hosts lost up to 67% of their time, and one stalled for 3.2 s, while the check allows 250 ms.

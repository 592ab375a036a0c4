# Handshakes with a dark tower filled a healthy station's link

Found by an independent model's test of 5ae720cf. With one wired relay, an initiator on 32 kbit/s became the helper of a dark tower's 39 stations. Its decisions with a neighbour were NO-GO without loss.

**Cause.** Each link repeated its handshake at the spacing that suits one link, with the priority of an invitation. No ledger counts those bytes.

**Fix.** In the transport, so that it holds for takeovers, probes of helpers and direct control messages alike. At a station that serves no cell, a silent link without a role waits for up to 4 s behind the
other links, and all such links share a fifth of the station's link for their repeated first handshakes.

| Attempt | NO-GO of 12 in the test |
|---|---|
| None | 10 |
| A shared spacing alone. The 39 first attempts still take over a second | 1 |
| **Both** | 0 |

**Failed attempts.** With the wait under loss too, seed 3 of `TestLevelsThatAnOutageStallsLengthenNoPlan` had an exposure of 5.55 s against its limit of 5.5, although the mean of 12 seeds hardly moved
(3.26 against 3.17 s). The wait protects guarantees, so it now applies only below 5% loss. A shared spacing at relays delayed a failover enough to lose results in `TestOneFaultAtAnyTimeCostsNoDecision`. A limit on first attempts was not built, since the plan of a star counts on them.

**Test.** `TestHandshakesWithADarkTowerLeaveRoomForGuaranteedDecisions`.

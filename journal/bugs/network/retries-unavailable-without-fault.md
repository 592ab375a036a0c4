# Retries were `unavailable` without a fault

**Symptom.** Since [every control message has a budget](../../decisions/rpc-layer.md), 20 real stations with field relays on 1 Mbit/s links, at 10 actions a second, answered some retries with `unavailable` or `timeout`.

**Cause.** A relay had spare capacity only while guaranteed decisions reserved at most 25% of it. Above that it forwarded 5% of its rate, although up to 70% was unreserved and it used under 60%. It dropped
about 40% of the urgent messages. A round needs a request and a reply to pass two relays, so the retransmissions then failed too.

**Fix.** For urgent messages the spare share falls linearly, from 40% at reservations of 25% to none at 85%. Reservations and control messages together stay at or below 90%.
Normal messages keep the old limit, because recovery after an outage would fill any share. So do relays below 50 kB/s: with the gradual share, a flood on towers of 400 kbit/s gave 1 NO-GO in 60 in one of five runs.

| Retries that were `unavailable` or timed out | Before | After |
|---|---|---|
| Real processes on a loaded host, 30 s for each run | 65 of 607; 24 of 526 | 1 of 622 |
| Simulated, 1 Mbit/s, 10 retries and 10 first attempts a second | 29 of 150 | 0 of 150 |
| Simulated, 128 kbit/s, 5 retries and 1 first attempt a second | 46 of 75 | Unchanged; 41 to 43 with the gradual share |
| Simulated with two wired relays, retries alone: 20 a second at 1 Mbit/s, 5 at 128 kbit/s | 0 of 300; 0 of 75 | |

**Wrong guess.** The retransmissions looked like the cause, since they were half to three quarters of the requests. But the first copies alone exceeded 5% of a relay.

**Fixed later** by [the admission of calls](../../decisions/call-admission.md) (`TestRetriesBeyondNarrowLinksAreBusy`). At 128 kbit/s the relays are 70 to 100% reserved, so no share is left. Admission would have to count a retry's round, and answer `busy` at once.
In one attempt an initiator answered a retry with `busy` while its relay was dropping urgent messages. On three seeds `unavailable` fell from 134 of 225 to 10, but the admitted retries fell from 90 to 39, so it was not kept.

**Floods.** Urgent requests between all stations, beside many decisions with the shortest deadline, gave no NO-GO. They first seemed to: the test ended before deadlines of 77 s.
100 cancellations at once all succeeded. With field relays they gave 1 of 5 or 6 admitted decisions NO-GO, before and after this fix, and with wired relays 0 of 39. A cancellation may take a relay's whole rate by design, so this is a known issue.

**The flood of cancellations, later.** 100 of them made 2.2 MB on four towers of 50 kB/s. A station may send 7.4 kB at once, each byte crosses towers three times in each direction, and the queues then caused retransmissions.
A cancellation that is over a minute before `commit_at` now has a budget of its own while the relay's ledger has nothing to spare: a fifth of the station's part of the tower, two packets at once. It still goes before other messages.

| Rate, as a share of the station's part; burst | NO-GO among the admitted, 6 seeds |
|---|---|
| 1; 7.4 kB (before) | 7 of 35 |
| 0.4; 7.4 kB | 8 of 45 |
| 0.25; 7.4 kB, with retransmissions after 1 s | 17 of 60 |
| 0.4; 1 kB | 2 of 109 |
| 0.2; 0.9 kB (kept), 20 seeds | 0 of 399 |
| The same, but each station's first cancellation unpaced, 10 seeds | 34 of 150 |

All cancellations succeeded in every row. Near `commit_at` a cancellation, like a time check after a pause, may still take the whole rate: a wrong switch is worse than a NO-GO.

# An outage in a full fleet gave other decisions NO-GO

All figures are simulated, without loss. There were two causes, and one is fixed.

## Forced offers slowed the queue

**Symptom.** 8 stations at up to 830 requests a second, with two dark towers: in 6 of 8 seeds, 2 to 5 decisions of healthy stations never got their invitation in time.

**Cause.** I expected failover traffic to fill the relay's link, but that was a quarter full. Offers that an outage has forced on a relay raise its reserved frames beyond the limit, and the queue of invitations drains at what
those leave. So a later reservation broke the sum on which an earlier one was admitted.

**Fix.** A guaranteed invitation leaves at its due time at the latest, whatever has slowed the queue since. 10 seeds have no violation, and each of the six that failed has a higher GO rate. `TestOutageInAnOverloadKeepsOtherGuarantees`.

## The backlog of an outage (open)

30 stations on 19 kbit/s links, with two wired relays that refuse 15% without a fault. Their tower is dark for 3 s. The requests of that time are admitted, and on the tower's return their offers and invitations
fill the members' links and overflow them. Requests of the next 2 s are admitted too: the initiator takes its relay for unreachable and asks no ledger, or the ledger knows nothing of that backlog.

| Attempt, seeds 1 to 3 | Violations | GO rate |
|---|---|---|
| None | 49 | 10% |
| An initiator probes its unreachable relay for 0.8 s before it admits | 15 | 14% |
| That, and late forced offers reserve like others | 19 | 15% |
| The probe, and a relay refuses while a member's link has 0.4 s of messages | 0 | 8% |
| The initiator waits for the answer's timeout, and the ledger counts each link's real backlog | 20 | 25% |

The fourth row passes by refusing. The fifth gains because it refuses most requests during the outage, which on faster links wait for its end and reach GO. Neither was kept.
A fix must let the messages of decisions that have lost their guarantee yield to the others, on each link and in both directions. `TestKnownIssueBacklogOfAnOutageBreaksLaterGuarantees`.

A second series took that test's seeds 1 and 2, and six runs of `extreme-backup` (2163, 3107, 3222, 3314, and 3331 with and without backup links). This kind was most of that family's remaining violations.

| Attempt, 8 runs | Violations | Mean GO rate |
|---|---|---|
| None | 84 | 29.3% |
| An initiator whose relay is unreachable at the opening waits for it until the answer's timeout, outside its offer credit | 53 | 29.7% |
| That, and each link spreads the offers and invitations of the outage over 15% of its rate, so that new ones overtake them | 46 | 31.6% |
| The wait, and for 2 s after a return or a forced offer a relay refuses guarantees while a member's link holds 0.3 s of messages, or all links 0.2 s | 14 | 27.3% |
| All three, with 25% of the rate | 24 | 28.7% |

None was kept. Yielding messages are not enough, since the levels of the outage's decisions then fill the narrow links. The wait also ends late after the crash of a wired relay, where the secondary one could answer at once.

## A surge without an outage

Seed 1201812 of `extreme`: 21 stations on one tower of 544 kbit/s with wired relays, and a surge to 583 requests a second. The members' credits for offers add up to a second of the tower, and with their repeats they
sent three times its rate. A running decision then lost its level for longer than the 1.4 s of slack of a wired route, in 4 of 8 seeds. While the relay is queueing, each credit is now halved: none of 8 seeds, at the same GO rate,
and a quarter did no better. More slack would have lengthened every guaranteed wait by about 0.7 s, and was not tried. `TestSurgeOfOffersKeepsRunningGuarantees`.

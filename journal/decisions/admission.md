# Admission: a ledger at the relay, reserved along the route

All figures are simulated, on tuning seeds, and many on shortened or scaled scenarios. The designs that lost were tried between
commits a234a0f and ffe978a and were not committed separately.

## Problem

a234a0f guessed at the initiator whether a decision fits, through six gates, and let members veto it later as `overloaded`. Any
station can name any member, so the initiator's view cannot be right. In 13 of 48 random loss-free fleets, and 19 of 48 extreme ones,
an admitted decision failed.

## Options

| Option | For | Against | Result |
|---|---|---|---|
| Leases alone (c9b58a2): each station has an equal share of its relay, and obeys the advertised pressure | No wait at the opening call | A lease says nothing of the other members' links, or of frames | On 199 extreme fleets an admitted decision failed in 53, and 86.4% of the admitted were GO. The GO rate was 59.3%, against 59.0% and no failure for the kept design |
| Reservation alone | Exact | A refused offer has already used the bottleneck. On slow links a burst of offers delayed admitted decisions past their plans | Built first; broke promise 2 on extreme fleets |
| Reservation, a lease at the initiator's own relay, and advertised pressure | Exact, and refused offers are bounded | One exchange before the call returns | Kept |

Pressure is one probability for all requests, so a large group is not refused more often than a small one for being large. With it,
`busy` in the overload scenario takes 0 ms at p99.

## What a decision reserves

Frames are shared, so a link costs the highest frame rate among its decisions, not their sum. The first ledger kept that maximum in epochs
of 2 s from `commit_at` on, and charged four frames of its own for each member's invitation and vote. Reserving the rate from the offer on
covers most of those frames, and makes the reserved load fall with time, so only the present needs checking and the epochs went.

## Refusing less

The first ledger kept promise 2 by refusing: 45% GO on extreme fleets. Counting the refusals by cause on seeds 1 to 200 gave 20 points
`infeasible`, 13 lease, 10 relay, 8 pressure and 3 timeout. Most came from one limit: invitations had to leave within 1.5 s, even with a
deadline of minutes. Each row adds to those above it.

| Change | GO, seeds 1 to 200 |
|---|---|
| Start | 43.9% |
| Invitations wait in deadline order for the plan's slack; free plans make room while a relay queues; each direction is counted by itself (a tower's bytes had been doubled); a single sender may use 0.8 of a slow link; the call allows for jitter; smaller offers. Not measured apart | 54.6% |
| Stations take turns for the first handshake; a decision's own frames do not count against its invitations; a second star leaves room | 55.3% |
| A fifth of a plan's slack goes to the queue before the interval takes the rest | 56.7% |
| Without the first idea in the table below | 57.6% |
| Full levels between relays are counted, and the growth limit returns from 0.15 to 0.3 | 58.0% |
| 4.5 hops for the answer, in place of 4 | 58.4% |
| `OfferTime` counts from creation, and the fixes below | 59.0% |

Seeds 201 to 1,550 are easier: 62%. On 44 `lossless` fleets the same changes went from 88.7% to 94.2%.

| Tried and dropped | Result |
|---|---|
| A shorter reserved interval for the area route of a star or flood, so that it starts sooner | 1.7 points fewer `infeasible`, but 0.9 less GO: the stars that became possible blocked others |
| Forgiving refused offers four times as fast | 0.1 points; the relays were full anyway |
| Planning for one burst of offers and not two | 0.4 points, and an admitted decision failed |
| A fixed cap of 0.53 on the stars and floods of a link | 0.6 points, but refusals on an idle fleet |

## Finding the rare failures

At one failure in a thousand fleets, plain sweeps were too slow. Forcing every second threshold to R, and keeping only the 5% of fleets with
slow towers or links and a large surge, gave about one failure in 300 at first. Every one was a collapse by traffic that no reservation held:

| Cause | Fix |
|---|---|
| A tower's queue of 380 ms against a timeout of 10 ms: offers were repeated until they filled it | Where loss is rare, a message is repeated only once a later frame is acknowledged, and values back off exponentially |
| The scheduler answered an overload by offers with longer intervals, up to 8 times the reserved | A guaranteed interval never grows. Invitations with time to spare wait instead |
| A relay passes each offer to seven others, which the initiator's lease does not count | It refuses while its offers queue for more than half of the call's wait |
| An offer arrived seconds late, and was accepted with its whole allowance | The allowance counts from the decision's creation |
| An overloaded relay was suspected, and the failover forced refused decisions on it | A relay that was last full gets six times the probes, and forced decisions queue last |
| With every link busy, the longest of 40 waits for a frame is nearly a whole interval, and the bound allowed 0.8 | It allows n/(n+1). A whole interval for all cost 1 point of GO |
| With round trips of 2.5 s the first measurement ended after two samples, which happened to agree: a deviation of 27 ms where it was 200 | A few samples cannot lower the assumption for an unmeasured link |
| Wired hubs contacted members at once, and gave up after 20 s, while the invitation still waited | They get the offer at its turn, and their channel waits as long as an invitation can |

Three more appeared in 2,500 fleets with new seeds, on 44fe6de:

| Fleet | Cause | Fix, and its effect alone |
|---|---|---|
| Members at 33 kbit/s, 55 decisions lost | A backlog left at half the link's rate: a gap meant for short frames was doubled after a full one too | None lost |
| The same | Each link's turns were given out at admission, though an invitation first waits for the relay's turn. Its two waits were each allowed the whole time | Links get their turns after the relay's, and admission predicts both. A refused decision now frees its links too: 60.26% to 60.36% on 300 fleets |
| Scattered groups at 742 a second, 225 lost | Initiators weigh a relay's pressure by its share of routes, so a relay at pressure 1 still got offers for half of its link | The initiator's relay applies the rest: none lost, and GO from 14.2% to 26.4% |
| The same | The offers' queue lowered the capacity estimate to a quarter, which slowed the levels and not the offers | Alone it made things worse, 359 lost, which disproved the guess that it was the cause. With the row above, 28.0% |
| A tower of 211 kbit/s for 160 stations, one `busy` 7% too late | The handshakes' queue was measured as jitter | Six handshakes are subtracted. On 235 such fleets the longest wait fell from 1.15 to 0.90 of the limit, and GO from 32.5% to 32.1% |

Fleets outside the families, with slow disks, long vote times and steady or repeated surges, then gave 2 failures in 2,400. Variations of the
second, a wired fleet with relays of about 250 kbit/s, failed in 6 of 96.

| Cause or guess | Change | Result |
|---|---|---|
| A slow member took its own downlink for overloaded, and its stretch lengthened the guaranteed intervals at both ends | A guaranteed value ignores a stretch above 1 (kept) | The first fleet passes |
| Wired decisions sent on the area route at twice the reserved rate | They keep the reserved interval (kept) | Still 6 of 96 |
| The ledger does not count the frames of offers where reserved frames are rare | Two frames for each offer, less those shared | 4 of 96, and 6 points less GO. Dropped |
| The relay is overloaded by more than the ledger sees | Pressure from the measured utilization | 2 of 200 from 0.85, and 6 from 0.95, at half a point of `extreme`. A margin, not a cause. Dropped |
| An area relay is also a member, so the hub's short levels wait in its queue of offers. Members then fall back to the area route, which fills it further | No optional wired route while a relay queues (kept) | 0 of 600, of which 400 have a fixed deadline; `extreme` gained 0.3 points with a broader form of the rule |

The last row avoids the weakness where there is a choice. A deadline that needs the hub still rests on the plan's margins.

## Wrong guesses

- **Only levels matter.** Handshakes, probes and control messages outside the budget collapsed towers of 128 kbit/s with no decision
  running. Each now has a share.
- **Silence means failure.** A queue delayed acknowledgements, a relay was suspected, and the takeover forced the decision past
  admission. A guaranteed decision now needs every relay's answer.
- **Loss means the guarantee is void.** Overload itself drops datagrams, which switched the guarantee off and admitted more. Only loss
  while queues are short counts now, and never in a cell under 20 kB/s.
- **A relay that was never heard is behind a lossy link.** On very slow towers it was only still starting. The first measurement's
  timeout now grows with the start-up traffic. With the lease and the cost of direct channels, this took extreme fleets with a
  breach from 25 of 2,500 to 0 of 1,499.
- **A decision adds only a bit to a frame, so it delays nobody.** With hundreds of decisions on a link of 122 kbit/s, frames took twice
  as long to send, and decisions that were planned before the surge ran out of time. The ledger now limits that growth.
- **Then real frames were still twice the ledger's size, and a gate on measured traffic hid it.** A dump of the frames showed 50 full
  entries in each: a level is a bit only if the one before is acknowledged, and between relays with fast members it seldom is. The ledger
  counts those entries now, and the gate is gone.
- **The first samples measure the link.** Every station contacted its relay at once, and round trips of 1 ms were measured as 60. Plans
  stayed several times too long for minutes.
- **A missing frame is a lost frame.** Reordering under heavy jitter, and the queue of a slow peer, both passed for loss and ended the
  guarantee, in 2 of 6,000 extreme fleets.
- **Each decision can choose its own slack for each member.** A link takes the highest rate, so a mix of decisions cost more than any one.
- **The wait for the route can follow the measured delay.** A delay fault then stretched a refusal to 1.23 s. The fleet file
  alone was too short under jitter: 60% of one idle fleet's calls timed out. It now adds the lowest jitter measured so far.

## Levels against offers, under loss

Under loss nothing is guaranteed, so levels may overbook and then give way to offers, down to a share of the relay:

| Share left to levels | GO among admitted, overload |
|---|---|
| 0.15 | 29% |
| 0.25 | 49% |
| 0.33 | 99.1% |
| 0.40 | 99.9%, with fewer admitted |

0.34 was chosen from these shortened runs, and gave only 97.1% over the scenario's full length. [Offer bytes](offer-bytes.md) has the later
work on overload.

## Surges under loss

The `surge` family's refusals come from a few fleets with scattered groups at 10 to 17 times their usual load.

| Design | Result on the seven worst of 48 fleets |
|---|---|
| Invitations queue for half of a plan's slack, and the pressure waits for that queue (cc930a2) | 79% to 94% and 93% to 99% in two, little in the rest: half a point for the family. GO among the admitted fell to 93% in the heaviest. Dropped |
| The same with a quarter | A third of a point, and 94%. Dropped |
| A link may carry twice as many decisions as it has slots (kept) | 73% to 100% in one fleet, and no change in three others |

A trace of the fullest relays then showed a stretch of 0.3 to 0.8 while they refused: with a long deadline the levels have not started, yet
messages were held to 53% of the link. On the eight worst of 96 other fleets, which had 68.3%:

| Design | GO | Also |
|---|---|---|
| Levels keep from 0.42 down to 0.15 of the link, whatever brings the stretch to 1 (kept) | 73.0% | `overload` from 72.5% to 73.4%, with 99.7% of the admitted |
| Down to 0.06, for a stretch of 1.3 | 74.3% | Slower than the plans ask for. Dropped |
| Without that share, only the initiator's relay applies other relays' pressure, by route | 69.5% | A refusal would take a round trip. Dropped |
| The kept share, and the queue of cc930a2 | 76.6% | `overload` falls to 95.2% of the admitted, and `busy` takes 683 ms at p99. Dropped |
| That queue only while the levels are faster than planned, or only for plans with 20% to spare | 1 point above the kept design | Dropped |

With a long queue, half of a relay's link went to reports of whose vote was missing, for decisions whose invitations were still waiting. A
queueing relay now holds those back until the invitations are due. That gained 0.4 points here, and matters without loss, where queues are long.

What is left is the relays' capacity for invitations and offers: each relay of a scattered group's route receives one.

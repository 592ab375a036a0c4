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
| Leases alone | No wait at the opening call | A lease for each pair of initiator and distant relay divides a relay's capacity by up to 2,000 | Rejected on this arithmetic; not built alone |
| Reservation alone | Exact | A refused offer has already used the bottleneck. On slow links a burst of offers delayed admitted decisions past their plans | Built first; broke promise 2 on extreme fleets |
| Reservation, a lease at the initiator's own relay, and advertised pressure | Exact, and refused offers are bounded | One exchange before the call returns | Kept |

Pressure is one probability for all requests, so a large group is not refused more often than a small one for being large. With it,
`busy` in the overload scenario takes 0 ms at p99.

## What a decision reserves

Frames are shared, so a link costs the highest frame rate among its decisions, not their sum. The ledger keeps that maximum for each
link in epochs of 2 s. Offers are a queue of bytes with deadlines.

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
  as long to send, and decisions that were planned before the surge ran out of time. The ledger now limits that growth. Real frames
  could still be twice the ledger's size, so a relay also refuses while its measured traffic is at the guaranteed limit.
- **A missing frame is a lost frame.** Reordering under heavy jitter, and the queue of a slow peer, both passed for loss and ended the
  guarantee, in 2 of 6,000 extreme fleets.
- **Each decision can choose its own slack for each member.** A link takes the highest rate, so a mix of decisions cost more than any one.
- **The wait for the route can follow the measured delay.** A delay fault then stretched a refusal to 1.23 s. It follows the fleet file.

## Levels against offers, under loss

Under loss nothing is guaranteed, so levels may overbook and then give way to offers, down to a share of the relay:

| Share left to levels | GO among admitted, overload |
|---|---|
| 0.15 | 29% |
| 0.25 | 49% |
| 0.33 | 99.1% |
| 0.40 | 99.9%, with fewer admitted |

0.34 was chosen from these shortened runs, and gave only 97.1% over the scenario's full length, so the share is 0.4.

A relay's uplink in overload is about 55 to 60% offers and 35% frames, so the next gain in capacity must come from smaller offers or from
more relays. Neither a shorter authentication tag nor a hub between relays has been built.

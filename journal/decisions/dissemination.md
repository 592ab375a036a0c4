# Moving levels: routes and streaming links

This describes the design up to commit a234a0f. [admission.md](admission.md), [scheduler.md](scheduler.md),
[prediction.md](prediction.md) and [periods.md](periods.md) describe what replaced it.

## Problem

A storm needs 50 levels in about 18.5 s, so at most 370 ms a level for groups of 40, at 20% loss, on towers
of 4 Mbit/s that each carry six new decisions a second. A datagram costs 49 bytes before any content, so the
budget is about 165 datagrams a second for each station, relays included.

The starting point was this table from a planning model (hand-set constants, no cryptography or failover;
not measured here):

| Policy | GO rate | ms per level | kB per decision |
|---|---|---|---|
| Textbook | 1.8% | - | 2,450 |
| Flooding, batched per peer | 5.5% | - | 570 |
| Star at the best member, shared poll cycle | 87% | 430 | 61 |
| One area relay per decision, poll cycle, 2 to 3 copies | 98.9% | 370 | 66 |

## Options

Worked out on paper, and not built:

| Option | Estimate | Why not |
|---|---|---|
| One relay per decision, poll cycles | 350 to 370 ms | A station talks to about 8 relays, so the towers are full at 3 copies. A cycle waits for its slowest peer, so fades and dark peers need special cases |
| The same, streaming | 470 ms | Eight links a station allow a frame only every 70 ms |
| Fleet-wide time slots | 310 to 340 ms, half the frames | Needs clocks within about 15 ms. A few unaligned decisions on each link cancel the saving |
| Slow members send to every relay directly | 270 ms | Adds 66 links a tower, and the relays' downlinks are already the limit |
| Levels as 2 bits modulo 4 | 12 fewer bytes a frame | A delayed frame could be read as a later level |

Built: each member has **one** relay, and a decision's relays exchange with each other. That adds a hop
(170 ms of nominal delay instead of 130) but cuts links from about 8 a station to 1.5. With so few links a
frame every 20 ms is affordable, and then no cycle is needed: each decision advances by itself, a lost
frame costs one interval instead of a timeout, and a fade ends with the next frame. Flooding and the star
are other routes through the same code, so the planner can choose between them for free.
[ablations.md](ablations.md) measures each mechanism by itself.

## The baseline

Commit 4b05e44 routes every decision by flooding, batched per peer. It was made after the relay code, by
restricting the planner, so it has the same links, pacing and admission. In three alternating runs each of
`gonogo run small` (real processes, 0 violations), it gave 2.81, 0.93 and 1.87% GO, 0, 0 and 1 splits, 1,471, 1,466
and 1,479 kB a decision and 82.8% observed loss, against 100% GO three times, 0 splits, 50.8, 49.6 and 49.4 kB and
20.1% loss with the planner's routes.

## What happened (simulated, 400 stations at storm density, 30 s of load, seed 1, unless stated)

| Step | Storm GO | Notes |
|---|---|---|
| First version (12ef9bf), 2,000 stations | 14.8% | The planner chose stars while the load looked light; 243 kB a decision |
| Area routes only | 92.1% | 108 kB |
| Fixed interval 18, 22, 26, 32, 45, 70 ms | 90.8, 94.6, 98.3, 74.6, 53.8, 53.6% | Large groups: 358, 358, 360, 419, 581, 597 ms a level |
| Rate controller at the relay, background budget, reconciliation through the initiator | 100% | 336 ms; 2,000 stations 99.91% |
| Two relays a tower instead of three, 2,000 stations | 99.97% | 74 kB instead of 94. At 19 s, 99.63% against 99.49% |

- **Wrong guess: a longer interval is always safe for the towers.** At 70 ms they still filled. Decisions that
  end near their threshold are uncertain, and their members then all contacted each other: up to 780
  handshakes for one decision. That traffic made more decisions late. It was a collapse driven by the recovery path.
- **Wrong guess: a shorter interval always gives faster levels.** Below 26 ms nothing improved. A relay paces
  what it sends, but nobody paced the sum of what its 27 peers sent to it.
- **Wrong guess: more relays, more capacity.** Four a tower gave 88.3% at 18 s, three 96.3%, two 97.4%. More
  relays mean more links between relays, which are 60% of a relay's frames. On 2 Mbit/s towers one relay beat
  two (97.4% against 91.4% at 22 s), so the count now follows from the ratio of tower rate to link rate.
- Frames are worth most on slow members' links. Moving from 0.8 and 0.85 of the planned interval (members,
  relays) to 0.55 and 1.1 took large groups from 360 to 351 ms. Other splits near that were within noise.

Commit c686ba7 still has every constant and the topology switchable by an environment variable.

## Where the time goes

For a large group in the storm a level takes about 340 ms: 170 ms of nominal delay over three hops, 40 ms of
mean jitter, about 40 ms for the worst jitter, serialization and the sync, and about 4 frame intervals for
loss. Only the last part depends on capacity. Going further needs fewer hops for slow members, which needs
more links than the relays can carry.

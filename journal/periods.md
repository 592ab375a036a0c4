# Shared periods for decisions with time to spare

All figures are simulated, on the everyday scenario scaled to 200 stations unless they say otherwise.

## Problem

On a quiet day each decision ran at its own pace, so each level cost a frame in both directions and a sync at each member: 909 kB a
decision.

## Choice

Relays release levels at multiples of a period, taken from a ladder with 8 steps an octave. Neighbours choose the same step, so all of a
member's decisions share one frame and one sync in each period.

| Period | kB a decision | Syncs a station-second |
|---|---|---|
| None (a234a0f) | 909 | 25 |
| 261 ms, close to the level time | 343 to 390 | 7 |
| 284 ms | 264 | 5.8 |

The first guess was that the shortest period is best, because it gives the most rounds. A level that misses its period runs alone until
it has caught up, with frames and syncs of its own. A period now exceeds the level time by 12%.

The second wrong guess was that 200 stations stand for 2,000. A larger fleet has more relays in each route and fewer decisions on each
link between them, and its groups chose two different periods. On 1,000 stations:

| Change | Bound | kB a decision | Syncs |
|---|---|---|---|
| Reports due 0.4 of a timeout before the next period | 1/405 | 518 | 9.6 |
| Due 0.5 before it, and no falling behind schedule | 1/405 | 412 | 6.8 |
| A group gives up its margin to use the area's period (kept) | 1/405 | 375 | 6.0 |
| The same with a margin of 20% | 1/371 | 338 | 5.5 |

The first row ran for 200 s and the others for 160 s.

A free deadline is rounded to a period only up to 5% loss. Above that, time is scarcer than bytes.

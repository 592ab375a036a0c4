# Shared periods for decisions with time to spare

All figures are simulated, on the everyday scenario scaled to 200 stations.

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

A free deadline is rounded to a period only up to 5% loss. Above that, time is scarcer than bytes.

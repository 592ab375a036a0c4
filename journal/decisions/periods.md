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

## What still ran outside the period

Counting each release by its period showed three leaks.

| Change | Fleet and load | kB a decision | Syncs |
|---|---|---|---|
| A star's pace had been advertised as the area's period, so areas ran both 273 and 285 ms | 400 stations | 15% fewer bytes on the area route in the steady state | About 6.1 to 5.0 |
| A decision that has missed a period catches up as late as it can, with 60% of its margin (70% is kept) | 400 stations, 200 s | 314 to 308 | 5.19 to 4.96 |
| An optional star or flood holds at most 2,400 link-seconds (9165da1) | 1,000 stations, 100 s | 448 to 363 | 6.06 to 4.11 |
| 3% of the periods for misses in place of 2%, at a bound of 1/401 (not kept) | The same | 363 to 359 | 4.11 to 3.92 |

The first guess was that missed periods cost the most. About 6% of the levels miss one, mostly because both copies of one of their 80
values are lost, but most decisions end before they must catch up. The largest cost was a few decisions of the first quiet seconds, which
took a star for two minutes. The first two changes together gained nothing on 2,000 stations (309 kB, 5.4 syncs) until that was limited.

With all that were kept, the whole scenario takes 291 kB and 4.87 syncs. Second copies are 46% of the remaining frames. With one copy at 2% loss, four in five levels of a large group would miss their period.

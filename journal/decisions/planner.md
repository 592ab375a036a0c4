# Planning and admission

This describes the design up to commit a234a0f. [admission.md](admission.md), [scheduler.md](scheduler.md),
[prediction.md](prediction.md) and [periods.md](periods.md) describe what replaced it.

All figures are simulated.

## The model of a level

Mean level times were measured at fixed intervals on 400 stations, and the coefficients fitted to them.

| Case | Groups of 30 or more | Groups under 15 |
|---|---|---|
| No loss, 26 ms | 274 ms | 246 ms |
| 20% loss, 26 ms | 360 ms | 297 ms |
| 20% loss, 70 ms | 597 ms | 453 ms |
| 20% loss in 300 ms fades | 1,070 ms | 574 ms |
| Wired relays | 156 ms | 142 ms |

The first model had 5.6 intervals a level for large groups where the runs showed 4.2, and three levels of
start-up where they showed one. Fades grew faster with the group than the logarithm that the longest of n
exponentials gives, because the three hops wait in turn; the power 1.4 is a fit. The estimator reads 300 ms
fades as 210 ms, and the fit absorbs that. A model is enough because the pace corrects its errors as a
decision runs; it matters only at the limit of capacity.

## When to use a star or flooding

They are faster on quiet links, and their cost grows with every decision.

| Measure of load | Result |
|---|---|
| Members assigned at the area relay, over 20 s | Storm 14.8%: the first second looked quiet |
| The same with a 2 s window as well | Storm with a planned deadline 93.2%, narrowband 83.2%: stars bypass the area relay, so it never saw them |
| Decisions that the station itself joins; the slowest member's link also limits | 100% and 98.0% |

Narrowband then lost most in its first minute, with fades not yet measured. A station now sends a short
stream of frames to its relay at start: 98.7%, and 99.4% with the fade term refitted. The same measurement
ended the refusal of about 15 feasible wired requests at start.

## vote_by

Allowing for the most crowded relay in every plan left 1.1 s for votes in the storm, and late offers cost 0.5
points. The allowance now applies only where there is no loss, since only there is an accepted vote a promise.
A check of the shortest accepted deadline on six link mixes found that first handshakes and a star's burst of
frames were missing from the model.

## Admission

Overload is 3,000 decisions a second against a capacity near 850. `hotspot` has an area at about 750, which
must not be refused, so the two pull in opposite directions.

| Signal | Overload: admitted GO | Side effect |
|---|---|---|
| Payload share of the relay's bytes, limit 0.6 | 85.3% | 17 broken promises with no loss |
| The limit falls when levels are late | 98.9% | 103 broken promises with no loss; 3.7% of `fades` refused |
| Offers count double, and a soft maximum over neighbouring relays | 100% | None broken; 3% of `ride-through` refused for its backlog |
| Each relay reserves an estimate for each fresh decision; 1.5 s window | 92.9% or 99.4% | `hotspot` 99.95% or 99.74%, by the cost of an entry |
| A 4 s limit with a higher 1 s limit; cost of an entry 1.45, 1.6, 1.8 | 91.4%, 99.1%, 99.85% (worse of two seeds) | `hotspot` 99.93%, 99.71%, 99.11% |

The tree has 1.7, which favours what was admitted. Wrong guesses:

- That a relay's own members cause its load. They cause about a fifth of it.
- That measured payload is enough. Half of a decision's cost comes in the 13 s after it is admitted.
- That lateness shows overload. The pace holds it at 1 by design, and fades make levels late at any load.
- That capacity can be inferred from traffic. On an idle relay that gave 1 byte/s, and `busy`.

Not solved: with a 20 s deadline under the same overload, admitted decisions reach about 95%.

## Promise 2 on overloads that were not tuned for

`overload` without loss passed, but ten other loss-free overloads (800 stations, 30 s, from a cold start) all but
one broke the promise. Broken promises:

| Case | At first | Share limited by the planned frame rate | Members decline; feasibility on busy links; loss measured without congestion |
|---|---|---|---|
| 25 times the storm | 360 | 0 | 0 |
| 10 times, 17 s deadline | 89 | 32 | 0 |
| 10 times, 1 Mbit/s towers | 1,078 | 0 | 0 |
| 5 times, groups from the whole fleet | 109 | 3 | 0 |
| `hotspot`, 10 times | 175 | 0 | 0 |
| Rounds chosen for 30 s, 5 times | 42 | 11 | 0 |
| 10 rounds in 6 s, 10 times | 164 | 29 | 55; 0 on 400 stations once short decisions bear less |
| `narrowband`, 70 times | 332 | 19 | 4 |

Lowering the margin from 0.65 to 0.5 did not close the rest, and refused 5% of a load that fits. What was left
came from the first half second, before any advert shows the surge, so the members have to decline. A ramp of
1.08 to 1.14 instead of 0.9 to 1.2 helped `hotspot` (99.99%) but oscillated, and broke 224 promises. The loss
that congestion causes at first switched the stricter rules off, exactly when they were needed.

## The last two loss-free surges

`narrowband` at 200 decisions a second on 400 stations broke the promise 5 times on seeds 1 and 3. Four of the five on
seed 1 were admitted in the first 0.7 s, stars and area routes alike, and all had a planner-chosen deadline with
almost no slack. The table sizes such deadlines by a multiple of the crowded relay's level time.

| Change | Broken promises, by seed |
|---|---|
| 1 times | 1: 4, 2: 0 |
| 1.25 times | 1: 2, 2: 0 |
| 1.5 times | 1: 0, 2: 0 |
| 1.5 times, only for groups with a slow member | 3: 24, 4: 6 |
| 2 times, only for those groups | 1: 0, 3: 3 |
| The same, and a member declines when its own link is 90% reserved | 3: 3, 4: 0; only 19% of the admitted are GO |
| The same, and a member declines when its relay's floor exceeds a quarter of a level | 3: 3, 4: 0 |
| 2 times, for every group of a fleet that has a slow link (in the tree) | 0 on seeds 1 to 4 |

The wrong guess was that only groups with a slow member need the margin. The last three failures had the 20 s deadlines
of groups without one, and a relay slows all of its links together. The median deadline on seed 1 rose from 35.6 s to
83.3 s, and the GO count from 522 to about 1,990, since fewer members decline.

10 rounds in 6 s at 1,200 a second on 800 stations broke the promise 3 times, 12 to 15 s into the surge. Those plans
have a 100 ms interval, so they reserved few frames, yet have no time to recover at that rate. Reserving 1.5 times
their planned rate gave 0 on seeds 1 to 3, and raised GO among the admitted from 77% to 89% on seed 1.

# Ablations: what each mechanism gains by itself

This describes the design up to commit a234a0f. [admission.md](admission.md), [scheduler.md](scheduler.md),
[prediction.md](prediction.md) and [periods.md](periods.md) describe what replaced it.

Links, relays and the planner were tuned together, which does not show that each part is needed. Here one mechanism
at a time is switched off. **Every figure is simulated**, on commit `0eca44e` except in the last section. No run broke a promise.

| Mechanism | Scenario | With | Without |
|---|---|--:|--:|
| Area relays, against a star and flooding | storm 18 s | 99.6% GO | 13.2%, 0.4% |
| Copies, against polling | storm 18 s | 99.6% | 49.7% |
| Relay floor | storm 18 s | 99.6% | 54.0% |
| Per-decision advance | storm 18 s | 99.6% | 87.6% |
| Failover | cut pairs | 99.9% | 89.1% |
| Queue reaction | towers at 1,000 kbit | 85.9% | 76.5% |
| Offer limit | ride-through | 97.6% | 93.4% |
| Background budget | storm 16 s | 94.0% | 91.4% |
| Lag-based pace | storm 16 s | 94.0% | 92.4% |
| Initiator-first reconciliation | storm 16 s | 94.0% | 93.5% |
| More frames for slow members | storm 18 s | 99.6% | 99.2% |
| Fewer copies at low loss | lossless | 32 kB a decision | 36 kB |
| Settle period | storm 16 s | 0 splits | 18 in 5,312 |

Apart from the settle period, which trades GO for splits, four changes beat the unchanged code on all three seeds of one scenario; see [the last section](#changes-that-win).

## Method

400 stations on 10 towers, at the storm's density, with seeds 11, 12 and 13:

```sh
gonogo sim storm --seed 11 --set fleet.stations=400 --set fleet.towers=10 \
  --set load.rate=60 --set duration=30s --set load.deadline=18s
```

| Scenario | Base | Differences from the command |
|---|---|---|
| storm N s | `storm` | `load.deadline=Ns` |
| lossless | `lossless` | Its own deadline, 20 s |
| small or large, N/s | `storm` | `load.rounds=null`, deadline 20 s, `load.rate=N`; groups of 2 to 6, or 5 to 40. Duration 300 s at 0.5/s, 60 s at 3/s, 40 s at 10/s |
| N kbit | `storm` | Deadline 30 s, `faults=[{kind: tower_rate, at: 10s, for: 20s, count: 2, select: busiest, rate: Nkbit}]` |
| cut pairs | `tower-dark` | Its own deadline, and only its `link_cut` fault |
| tower-dark, ride-through | The same names | Their own deadlines, duration 60 s |
| fades N s | `fades` | `load.deadline=Ns`, duration 60 s |
| quiet fades | `fades` | Deadline 45 s, `load.rate=3`, duration 120 s |

GO is `go_rate`, so refusals count against it. Refused is `busy` plus `infeasible` over the three seeds, which submit
5,356 decisions in 30 s at 60/s. kB is per admitted decision. Tower is the towers' mean utilization in their busiest second.
Rounds is the inverse of the median split bound.

Limits: three seeds do not resolve differences below about 0.3 points, or 1 point in the quiet runs. No constant was
tuned again for a variant, and the planner's model still describes the unchanged links, so a tuned alternative might lose less.

| Variant | Change |
|---|---|
| area, star, flood | `planner.listCandidates` skips the other topologies |
| 1 copy, 4 copies | `link.lossEstimate.getCopyCount` returns 1 or 4 |
| polling | 1 copy, and `Stream.getDueAt` drops `if s.isOverdue { return 0 }` |
| equal S | `Pace.GetMemberInterval` returns `clock.Scale(interval, S)` |
| no pace | `Pace.Update` returns at once |
| no floor | `Planner.updateAdvert` sets `floor` to `link.MinInterval`. The offer limit, which the floor triggers, is always on |
| no link reaction | `pathEstimate.stretchInterval` returns its argument |
| no relay reaction | `Planner.updateAdvert` drops the `QueuedShare` branch |
| no queue reaction | Both of the last two |
| cycle P | Until it settles, `relayed.merge` defers `reportToMembers` to the next multiple of P on the wall clock |
| N relays | `planner.countRelays` returns N. Unchanged, it returns 2 here |
| no settle | `relayed.merge` calls `Raise` after `settleAt` too |
| no failover | `relayed.checkCoverage` always takes the `orphans == 0` branch |
| no offer limit | `Link.fillStreams` never applies `busyOfferBytes` |
| no background budget | `Link.getBackgroundSendAt` ignores `backgroundAt` |
| no initiator-first | `reconcile/entry.go` skips the `initiatorTime` branch |
| suspect T | `Link.transmit` suspects a peer after T, not after `getSuspectTime()` (about 3.6 s in these fades) |
| two relays | `relayed.start` also opens streams to the members of the route's next relay. `reportToPeers` sends an `UpdateState` for that set as soon as it has the level. The relay's own report does not wait for it |

## Topology

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 18 s | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | area | 99.52 | 99.38 | 0 | 84 | 72 |
|  | star | 13.19 | 11.51 | 2,522 | 259 | 100 |
|  | flood | 0.42 | 0.29 | 541 | 892 | 100 |
| storm 16 s | unchanged | 93.99 | 93.76 | 44 | 98 | 86 |
|  | area | 94.93 | 94.56 | 0 | 93 | 79 |

In a storm only area relays fit the towers. Stars raise the observed loss from 20% to 38%, and flooding to 84%.
On a quiet fleet, where the planner chooses the rounds for a 20 s deadline, fewer hops give a lower risk:

| Scenario | Variant | GO %, mean | Worst seed | Rounds, mean (worst) | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|--:|
| small, 0.5/s | unchanged | 99.79 | 99.37 | 96 (95) | 1 | 115 | 14 |
|  | area | 99.12 | 98.70 | 79 (78) | 4 | 119 | 14 |
|  | star | 99.79 | 99.37 | 97 (96) | 1 | 114 | 14 |
|  | flood | 99.57 | 99.35 | 177 (165) | 1 | 323 | 14 |
| small, 10/s | unchanged | 100.00 | 100.00 | 94 (93) | 0 | 98 | 18 |
|  | area | 100.00 | 100.00 | 79 (79) | 0 | 89 | 16 |
|  | star | 100.00 | 100.00 | 97 (97) | 0 | 99 | 18 |
|  | flood | 99.48 | 98.96 | 178 (172) | 5 | 307 | 58 |
| large, 0.5/s | unchanged | 99.58 | 99.36 | 80 (79) | 1 | 529 | 14 |
|  | area | 99.17 | 97.52 | 54 (54) | 4 | 499 | 14 |
|  | star | 99.58 | 99.37 | 81 (80) | 2 | 525 | 14 |
|  | flood | 91.23 | 83.85 | 54 (52) | 2 | 3,972 | 75 |

Flooding wins for small groups, with 2.2 times the rounds of area relays. A star wins for large groups, with 1.5 times;
flooding them gives no more rounds than area relays, for 8 times the bytes. Most missed GOs of the other rows are `busy` answers
on an almost idle fleet, a defect that `fb11234` addresses.

## Copies

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 18 s | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | 1 copy | 59.90 | 58.70 | 0 | 101 | 77 |
|  | polling | 49.66 | 49.04 | 0 | 73 | 62 |
| storm 20 s | unchanged | 100.00 | 100.00 | 0 | 72 | 62 |
|  | 1 copy | 66.56 | 65.72 | 0 | 99 | 76 |
|  | polling | 55.05 | 54.31 | 0 | 72 | 65 |
| storm 30 s | unchanged | 100.00 | 100.00 | 0 | 41 | 33 |
|  | 1 copy | 92.52 | 91.75 | 0 | 77 | 54 |
| lossless | unchanged | 100.00 | 100.00 | 0 | 32 | 30 |
|  | 4 copies | 100.00 | 100.00 | 0 | 36 | 33 |

A level waits for its slowest link, and at 20% loss some link of the group nearly always loses a single copy and pays a
timeout. One copy does not even save bytes, unless the repeats after a timeout go too. Adapting the count matters far
less than having copies: a fixed 4 costs 13% more bytes with no loss.

## Intervals, pace and floor

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 18 s | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | equal 0.55 | 99.02 | 98.80 | 0 | 99 | 86 |
|  | equal 0.8 | 99.22 | 99.03 | 0 | 92 | 80 |
|  | no pace | 99.20 | 99.03 | 0 | 84 | 74 |
|  | no floor | 54.02 | 50.62 | 1,486 | 132 | 87 |
| storm 16 s | unchanged | 93.99 | 93.76 | 44 | 98 | 86 |
|  | no pace | 92.42 | 91.63 | 52 | 91 | 81 |
| storm 20 s | unchanged | 100.00 | 100.00 | 0 | 72 | 62 |
|  | no pace | 100.00 | 100.00 | 0 | 72 | 60 |
|  | no floor | 100.00 | 100.00 | 0 | 72 | 62 |
| storm 30 s | unchanged | 100.00 | 100.00 | 0 | 41 | 33 |
|  | no pace | 100.00 | 100.00 | 0 | 43 | 34 |

Equal 0.55 gives every member the slowest member's interval, and 0.8 is a compromise. Unequal intervals beat both on
every seed, by about half a point and 6% to 12% of the bytes. The pace gains 0.4 points at 18 s and 1.6 at 16 s, for 4%
to 8% more bytes; from 20 s on it gains no GO. The floor changes nothing at 20 s, and prevents a collapse at 18 s.

## Queue reaction

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| 1,500 kbit | unchanged | 99.67 | 99.58 | 20 | 42 | 46 |
|  | no link reaction | 97.25 | 97.02 | 146 | 46 | 49 |
|  | no relay reaction | 100.00 | 100.00 | 0 | 42 | 47 |
|  | no queue reaction | 98.68 | 96.85 | 5 | 54 | 59 |
| 1,000 kbit | unchanged | 85.88 | 83.54 | 512 | 62 | 58 |
|  | no link reaction | 82.74 | 81.80 | 495 | 62 | 60 |
|  | no relay reaction | 80.12 | 74.78 | 112 | 68 | 60 |
|  | no queue reaction | 76.52 | 70.90 | 109 | 70 | 60 |
| 700 kbit | unchanged | 76.39 | 74.21 | 549 | 63 | 58 |
|  | no relay reaction | 73.47 | 67.92 | 0 | 67 | 58 |

The link's reaction gains at both rates. The relay's reaction gains 3 to 6 points under a deep cut, and cuts the p99 time of a
veto from 4.7 s to 2.0 s at 1,000 kbit. Under the mild cut it only refuses decisions that would have finished.

## Per-cycle advance

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 18 s | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | cycle 315 ms | 87.57 | 86.99 | 0 | 72 | 62 |
|  | cycle 105 ms | 94.33 | 93.81 | 0 | 88 | 73 |
| storm 20 s | unchanged | 100.00 | 100.00 | 0 | 72 | 62 |
|  | cycle 350 ms | 95.35 | 94.89 | 0 | 67 | 59 |
| storm 30 s | unchanged | 100.00 | 100.00 | 0 | 41 | 33 |
|  | cycle 540 ms | 99.06 | 98.74 | 0 | 48 | 35 |

315, 350 and 540 ms are about the planned level times. A level that misses a cycle waits a whole period, and a fast level
cannot make up for a slow one. Shared cycles save up to 17% of the bytes, and lose GO at every period and deadline tried.

## Relays per tower

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 18 s | 1 relay | 91.59 | 90.49 | 97 | 67 | 60 |
|  | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | 3 relays | 99.26 | 98.88 | 0 | 111 | 94 |
|  | 4 relays | 94.52 | 93.31 | 41 | 124 | 97 |

One relay leaves the tower 40% idle and misses deadlines. With four, the tower is full. Two is best, and three cost 27% more bytes.

## Settle period

| Scenario | Variant | GO %, mean | Worst seed | Splits by seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|--:|
| storm 16 s | unchanged | 93.99 | 93.76 | 0, 0, 0 | 44 | 98 | 86 |
|  | no settle | 96.29 | 95.90 | 9, 6, 3 | 44 | 96 | 86 |

Without it the close cuts a level in flight: 0.34% of the decisions split, still under the bound of 2%. The period costs 2.3
points of GO at this deadline. A first attempt planned a settle period of zero and got no GO at all: members refuse a spec
whose period is under twice `max_clock_error`.

## Failover, offers and reconciliation

| Scenario | Variant | GO %, mean | Worst seed | Unaffected GO %, mean (worst) | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|--:|
| cut pairs | unchanged | 99.87 | 99.67 | 99.87 (99.67) | 0 | 49 | 42 |
|  | no failover | 89.11 | 83.35 | 89.11 (83.35) | 0 | 49 | 37 |
| tower-dark | unchanged | 81.86 | 79.23 | 99.91 (99.72) | 0 | 49 | 49 |
|  | no failover | 71.07 | 57.09 | 85.89 (66.53) | 0 | 44 | 45 |
| ride-through | unchanged | 97.61 | 96.66 | 100.00 (100.00) | 0 | 64 | 62 |
|  | no offer limit | 93.44 | 90.93 | 100.00 (100.00) | 0 | 70 | 61 |

Cutting 0.5% of the pairs costs 11 points without failover. With it, the cost is 0.1 points. A decision with a member on the dark tower
counts as affected. The offer limit gains 4 points, all among the decisions that an outage held up.

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| storm 16 s | unchanged | 93.99 | 93.76 | 44 | 98 | 86 |
|  | no background budget | 91.42 | 89.78 | 51 | 97 | 86 |
|  | no initiator-first | 93.53 | 93.36 | 44 | 98 | 86 |
|  | neither | 86.24 | 83.62 | 120 | 99 | 87 |

These two overlap: alone they gain 2.6 and 0.5 points, together 7.8, since either one limits the same reconciliation traffic.

## A second relay in fades

| Scenario | Variant | GO %, mean | Worst seed | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|
| fades 60 s | unchanged | 99.82 | 99.75 | 0 | 71 | 63 |
|  | two relays | 83.07 | 81.78 | 0 | 128 | 87 |
|  | suspect 500 ms | 63.68 | 56.34 | 26 | 134 | 91 |
| fades 45 s | unchanged | 91.03 | 90.23 | 0 | 89 | 76 |
|  | two relays | 62.03 | 58.23 | 0 | 115 | 92 |
|  | suspect 1200 ms | 80.98 | 79.91 | 14 | 101 | 83 |
|  | suspect 500 ms | 47.79 | 39.60 | 73 | 118 | 94 |
| quiet fades | unchanged | 98.36 | 98.09 | 0 | 539 | 40 |
|  | two relays | 99.36 | 98.91 | 0 | 903 | 65 |
|  | suspect 1200 ms | 98.27 | 98.09 | 0 | 577 | 43 |
|  | suspect 500 ms | 96.90 | 96.37 | 0 | 663 | 47 |
| storm 18 s | unchanged | 99.58 | 99.48 | 0 | 87 | 77 |
|  | two relays | 30.27 | 29.21 | 3,353 | 297 | 99 |

A second relay hides a relay's fade, but not a member's. It gains a point on a quiet fleet for 1.7 times the bytes, and under
storm load those bytes cost 17 to 69 points. A shorter suspect time gained on no seed.

## Changes that win

Measured again on `0f25012`, after further changes to the floor and to admission:

| Scenario | Variant | GO %, mean | Worst seed | Rounds, mean (worst) | Refused | kB | Tower % |
|---|---|--:|--:|--:|--:|--:|--:|
| storm 16 s | unchanged | 91.33 | 90.21 | 50 | 216 | 98 | 85 |
|  | area | 94.06 | 93.36 | 50 | 74 | 91 | 79 |
| small, 0.5/s | unchanged | 100.00 | 100.00 | 96 (95) | 0 | 115 | 14 |
|  | flood | 100.00 | 100.00 | 175 (161) | 0 | 318 | 14 |
| small, 3/s | unchanged | 100.00 | 100.00 | 95 (94) | 0 | 110 | 14 |
|  | flood | 100.00 | 100.00 | 175 (161) | 0 | 310 | 22 |
| 1,500 kbit | unchanged | 99.47 | 98.88 | 50 | 30 | 42 | 46 |
|  | no relay reaction | 100.00 | 100.00 | 50 | 0 | 42 | 47 |
| 1,000 kbit | unchanged | 86.26 | 84.49 | 50 | 587 | 60 | 60 |
|  | no relay reaction | 82.67 | 79.27 | 50 | 136 | 65 | 61 |
| quiet fades | unchanged | 98.45 | 98.04 | 50 | 0 | 542 | 40 |
|  | two relays | 99.54 | 99.18 | 50 | 0 | 909 | 66 |
| storm 18 s | unchanged | 99.66 | 99.31 | 50 | 0 | 88 | 78 |
|  | no floor | 52.60 | 49.61 | 50 | 1,642 | 133 | 89 |
|  | no pace | 99.31 | 98.74 | 50 | 0 | 84 | 75 |
| ride-through | unchanged | 98.99 | 98.75 | 50 | 0 | 61 | 61 |
|  | no offer limit | 96.26 | 95.52 | 50 | 0 | 66 | 60 |

| Change | Wins | Loses |
|---|---|---|
| Always area | Storm at 16 s: 2.7 points and 8% of the bytes. Unchanged, the planner gives some decisions dedicated routes that the towers have no room for | A quiet fleet: up to a third of the rounds |
| Always flood | Small groups on a quiet fleet: 1.8 times the rounds. The planner picks a star, probably because of the budget in `isAffordable`, though the towers peak at 14% | 2.8 times the bytes; large groups; any storm |
| No relay reaction | Towers at 1,500 kbit: 0.5 points | Towers at 1,000 kbit: 3.6 points |
| Two relays | Quiet fades: 1.1 points | Any storm |

None wins everywhere. The first two point at the planner's choice of topology: too ready to leave area relays under load, and too
reluctant to flood small groups without load. Storm at 16 s fell from 94.0% to 91.3% between the two commits, as `infeasible` answers rose from 44 to 216.

## The single planner's mechanisms

Simulated on commit 97a0476, one mechanism at a time. The 104 fleets are of `tight`, `clean`, `planned`, `surge`, `lossless` and `extreme` from seed 41001, beside
scaled copies of the storm and of `everyday`. No variant broke a promise. Differences are points of GO rate.

| Switched off | Effect | Decision |
|---|---|---|
| A second area candidate, paced for the group's own links | None in any fleet | Deleted |
| The busy share from the offers' rate | +0.1 in `lossless` and `extreme` | Deleted |
| A lower assurance for the first levels of a star | With the next row, -0.6 in `surge` and +0.3 in `tight`. I deleted it, and a wired fleet then exceeded its limit of bytes | Restored |
| Half the interval within a period | 3% more bytes in `everyday` | Kept |
| Longer intervals after early votes | -8.9 in the storm without loss | Kept, with a floor |
| Floods | -4.3 in `clean`, and -52 in one fleet | Kept |
| A shorter interval while a caller waits | -0.8 in `extreme`, and -18 in one fleet | Kept |
| The area's common period | 13% more bytes in `lossless`, 4% in `everyday` | Kept |
| Rarer frames between relays | -9.9 in `fleet-wide`, -0.2 in the storm | Kept |
| The measured number of peer relays | -4.9 in `fleet-wide`, -0.6 in `lossless` | Kept |
| A star only if the tower has room for one from every decision | -0.2 in `tight` | Kept |
| No partial votes while invitations queue | -0.2 in `overload`, with the row above and the first three | Kept |
| The root, in one fleet of `surge` with long routes | -18 | Kept, with a floor |

I expected to delete the two rows about peer relays too. The random fleets have 400 stations and so few relays, and only the full-size `fleet-wide` showed their use.

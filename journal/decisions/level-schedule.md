# How much slack the level schedule gets

The step now follows the slack, and wired routes have their own: see [wired-plans.md](wired-plans.md).

Earliest execution gives each level a cutoff. Slack in the cutoffs outlasts stalls, and every second of it adds a second of wait and of exposure.
The step and slack come from a tangent to the quantile curve of the levels' total time, solved for 99% GO. The question was the least slack.

Simulated `steady-faults`, 400 s, two seeds, 3,162 decisions:

| Least slack | GO rate | Execution splits | Mean wait | Mean exposure |
|---|---|---|---|---|
| Release 0.2.0, fixed time | 68.0% | 74 | | |
| One failover, 1.5 s | 73.0% | 36 | 11.0 s | 3.1 s |
| 1 s more (chosen, if the deadline has room) | 74.1% | 37 | 12.1 s | 4.1 s |
| 3 s more | 73.9% | 46 | 14.1 s | 6.0 s |

I expected more slack to keep buying GO. Beyond a second it only bought splits. In `tower-collapse` unlimited slack gives 69% against 65%.

The first version broke promise 2, because C(1) lacked one step and the first level, which overlaps no other, was bounded like a later one.

## Policies that shorten the wait or the exposure

The 16 s storm with seed 421, and `steady-faults` for 200 s with three seeds and 2,434 decisions:

| Policy | Storm: GO; wait; exposure | `steady-faults`: GO; execution splits; wait; exposure |
|---|---|---|
| One failover, and 1 s more if there is room (kept) | 99.92%; 10.76 s; 3.11 s | 74.2%; 29; 12.0 s; 4.06 s |
| Levels run at most 2 s ahead of their cutoffs | 96.32%; 10.57 s; 2.44 s | 70.5%; 22; 11.7 s; 2.57 s |
| 0.3 of a failover, and nothing more | 99.98%; 10.46 s; 2.80 s | 72.0%; 24; 10.4 s; 2.61 s |
| That, with half the margin for changing conditions | 99.94%; 10.31 s; 2.65 s | 71.9%; 21; 10.4 s; 2.60 s |

The limit on running ahead discards the lead that a late level needs. The last two gain under half a second in the storm, and no longer outlast the loss of a
relay, which costs more GO decisions than it saves splits. I kept the slack.

## The margin in fades

`planned`, seeds 50001 to 50096. Most of its worst fleets had fades of about 300 ms, and up to 4 points more GO with a fixed time.

| Change | GO rate | Wait stretch |
|---|---|---|
| None | 98.89% | 2.11 |
| What fades add to a level counts as changeable | 99.07% | 2.18 |
| Half of that, and a free deadline has the cutoffs' margin too | 99.13% | 2.15 |
| All of it, and that deadline (kept) | 99.35% | 2.25 |

## Where the storm's 10.8 s go

For the median plan, at the mean threshold of 25.5:

| Part | Time | What was tried |
|---|---|---|
| Three hops and a sync for each level, 222 ms | 5.7 s | Stars need two hops, but the relays already fill the towers ([late-decisions.md](late-decisions.md)) |
| Waits for frames and for copies of lost ones, 50 ms | 1.3 s | Shorter intervals for all slow every decision, since a relay's link is full. Halving them before any cutoff gained nothing |
| The step's margin, 33 ms | 0.8 s | Half of it gains 0.15 s |
| Slack for a failover | 1.5 s | 0.3 of it gains 0.3 s, since the step must then grow |
| Offers and votes | 0.8 s | |
| Settle period and last write | 0.9 s | Twice `max_clock_error` is its floor |
| The deadline, which ends the highest thresholds early | -0.2 s | |

A mean wait of 8 s leaves 0.6 s for the second to fourth rows together. It needs faster relay links or better clocks.

# Measurements of 0.1.0

These are the published figures of commit a234a0f, kept for comparison. [docs/internals/benchmarks.md](../../docs/internals/benchmarks.md) has the current ones.

The GO rate is the share of all-YES decisions in which every member decided GO and was told to execute on time.
Refusals count against it. Unless a row says otherwise, a scenario has 2,000 stations, 300 decisions a second,
20% loss and a split bound of 1/50, and `gonogo check` found no broken promise. Build with `CGO_ENABLED=0`.

## Real processes on many machines

25 virtual machines, each with 8 AMD EPYC cores, ext4 and an MTU of 1,500, and 80 stations on each. Traffic between
them crosses user-space tunnels, and processor speed varies between machines. One run of each, on commit a029465 for the table
and fd169df for the two runs below it. The command is in
[testbed.md](../../docs/reference/testbed.md#run-on-many-hosts).

| Scenario | GO rate | Simulated | Splits | kB per decision | Notes |
|---|---|---|---|---|---|
| `storm` (20 s) | **99.87%** | 99.94% | **0 of 36,067** | 66.8 | Large groups 99.69%, worst tower 99.04%; loss 20.0%; a NO is known to all in 0.75 s and execution is within 8 ms, at p99 |
| `tower-dark` | 99.88% of unaffected | 99.86% | 5, against a budget of 28.4 among the affected | 43.7 | Fleet-wide loss is at most 21.7% after the tower returns, and back at 20% in 3 s |
| `overload` | 99.60% of admitted | 99.51% | 0 of 49,657 | 34.8 | 780 GO a second in the surge; `busy` in 4.5 ms at p99; back to 99% in 5 s |

No kernel dropped a datagram in these runs. With 0 splits in 36,067, the split rate is below 1 in 12,000 at 95% confidence.

**1,000 machines** of one core each, `storm --set duration=40s`: 50 model a tower each, and the others run 2 or 3 stations.
The GO rate was 99.94%, with 0 splits in 11,949 decisions, no kernel drop, and execution within 7.5 ms at p99.

**Machine faults at storm peak** (`storm --set duration=60s --seed 3`). Within 32 s, one machine lost power and its unsynced
writes, one was paused for 6 s, one had its disk limited to 200 operations a second, two were partitioned for 8 s, and one
came back with an empty disk. No reported outcome was lost from a kept disk, and none flipped.

| GO rate | Of unaffected decisions | Splits | Execution splits | Undetermined |
|---|---|---|---|---|
| 86.6% | 99.33% | 8, against a budget of 87.9 | 587 | 294 |

An execution split is mostly a member that was down at the deadline. An undetermined decision has a member whose saved
outcome the history does not show, as after the loss of its disk, so this run cannot confirm the bound for those 294.

## Real processes on one machine

A 32-core AMD EPYC virtual machine on a shared host. A test machine that is starved of CPU lowers the GO rate, and
the report flags it.

One run of each on commit 082f87b. Above 300 stations the data was in a memory file system, so those runs say nothing
about durability or sync time. Memory is that of the largest station.

| `gonogo run` | Stations | GO rate | Splits | Violations | RSS / PSS, MB | Notes |
|---|---|---|---|---|---|---|
| `storm-1000 --set duration=60s` | 1,000 | 99.88% | 0 of 8,886 | 0 | 39.2 / 14.4 | The CPUs waited 24 s for the host; 0.19% of datagrams were late |
| `storm-30s --set duration=40s` | 2,000 | 100% | 0 of 11,951 | 0 | 39.4 / 14.6 | The CPUs waited 22 s; 0.24% late |
| `storm-1000 --set duration=30s --set load.rounds=null --set load.deadline=null --set load.max_risk=0.02` | 1,000 | 99.93% | 0 of 4,503 | 0 | 37.3 / 12.6 | Median deadline 19.5 s. The CPUs waited 2 s; 0.34% late |
| `overload --set network.loss=0 --set fleet.stations=400 --set fleet.towers=10 --set 'load.rate=[{at: 0s, rate: 60}, {at: 10s, rate: 600}, {at: 40s, rate: 60}]' --set duration=45s` | 400 | 100% of admitted, 39.14% of all | 0 of 7,400 | 0 | 49.1 / 24.0 | 11,505 of 18,905 refused as `busy`, in 1.8 ms at p99 |
| `narrowband --set fleet.stations=1000 --set fleet.towers=25 --set load.rate=7 --set duration=90s` | 1,000 | 98.59% | 0 of 641 | 0 | 33.8 / 9.1 | Below the predicted 99.51%, with no late datagram; large groups 96.06%; median deadline 49.5 s |
| `small` | 160 | 100% | 0 of 331 | 0 | 34.2 / 9.6 | 51.0 kB per decision |

A late datagram is one that the test machine delayed by over 10 ms; the report flagged the first three runs for this.
The kernel dropped none. [journal/decisions/many-machines.md](many-machines.md) has runs that the host starved.

Measured earlier on the same kind of machine: `gonogo sim storm-1000 --set duration=60s` (simulated) gave 99.98%, and
`gonogo run everyday` on 1,000 stations, at 7 decisions a second for 60 s, gave 100% at a median bound of 1/409.

`gonogo run small`, three alternating runs of each, with 0 violations in all:

| Routes | GO rate | Splits | kB per decision | Observed loss |
|---|---|---|---|---|
| Flooding baseline (commit 4b05e44) | 2.81%, 0.93%, 1.87% | 0, 0, 1 | 1,471, 1,466, 1,479 | 82.8% |
| The planner's | 100%, 100%, 100% | 0, 0, 0 | 50.8, 49.6, 49.4 | 20.1% |

## Simulated

`gonogo sim SCENARIO`, seed 1. The second figure is seed 21, which was not used for tuning.

| Scenario | Deadline | GO rate | Predicted | Splits | kB per decision |
|---|---|---|---|---|---|
| `storm` | 20 s | 99.94%, 99.92% | 99.8% | 0 | 66.1 |
| `storm --set load.deadline=19s` | 19 s | 99.10% | 98.9% | 0 | 70.7 |
| `storm --set load.deadline=18s` | 18 s | 96.63% | 96.5% | 0 | 73.1 |
| `storm` with `max_risk: 0.02` alone | median 19.3 s | 99.85% | 99.5% | 0 | 69.1 |
| `storm-30s` | 30 s | 100% | 100% | 0 | 35.8 |
| `lossless` | 20 s | 100% | 100% | 0 | 26.5 |
| `hotspot` | 30 s | 99.49%, 97.80%; the rest refused | 100% | 0 | 39.0 |
| `fades` | 60 s | 99.54% | 98.6% | 0 | 66.9 |
| `fades --set load.deadline=45s` | 45 s | 88.70% | 92.8% | 1 | 76.9 |
| `tower-dark` | 30 s | 99.86%, 99.91% of unaffected | 100% | 5; budget 28 | 43.1 |
| `ride-through` | 90 s | 99.15%, 99.66% | 99.6% | 0 | 46.3 |
| `wired` | 10 s | 100% | 100% | 0 | 62.0 |
| `wired --set load.deadline=9s` | 9 s | 99.71% | 99.6% | 0 | 90.7 |
| `everyday`: median bound 1/409 | 120 s | 100%, 100% | 99.5% | 0 | 909 |
| `narrowband` | median 51.0 s | 99.66%, 99.42% | 99.5% | 0 | 273 |
| `overload`: 799 GO a second in the surge | 30 s | 99.51%, 99.67% of admitted | 100% | 0 | 34.5 |
| `overload --set network.loss=0` | 30 s | 100% of admitted | 100% | 0 | 16.0 |

`narrowband` with one deadline of 41 s, 20% below the planner's median, reaches 89.8%. `wired` at 8 s is refused as
infeasible for nearly all groups. `crashes --seeds 1-200` breaks no promise: 1,746 splits against a budget of 9,494.

### Where admission falls short

- Promise 2 rests on measured margins, not on a proof. It held in the two hardest loss-free surges tried, both from a cold
  start: `narrowband` with 200 decisions a second on 400 stations (seeds 1 to 4), and `storm` with 1,200 a second of
  10 rounds in 6 s on 800 stations (seeds 1 to 3). In them, 11% to 19% of the admitted decisions are not GO, because a
  member declines as `overloaded` or a vote is too late.
- Without loss, a fleet with slow links pays for that margin: in that surge the planner's median deadline for 50 rounds is
  about 84 s, and at `narrowband`'s own load it is 53 s, although 99% finish within 33 s. A deadline that the caller sets does not get the margin.
- With a 20 s deadline in place of 30 s, about 95% of the decisions admitted in `overload` are GO.
- Groups drawn from the whole fleet (`load.spread=0`) link every relay with every other. At 100 decisions a second and 30 s,
  the GO rate is about 81%.

### Scale

`storm --set duration=20s`, with ten times the stations, towers and load in the second column.

| | 2,000 stations | 20,000 stations |
|---|---|---|
| GO rate | 100% | 99.98% |
| Datagrams for each station | 3,679 | 3,911 |
| Simulator memory for each station | 458 kB | 459 kB |
| Simulated time until all are ready | 1.1 s | 1.1 s |

What does grow is the fleet file, which every real station reads and holds: see [fleet.md](../../docs/operating/fleet.md).

## Distance to the limits

For `storm`, per level or per tower:

| Resource | Limit | Used |
|---|---|---|
| Time per level | About 120 ms, one delay between two radio stations; 210 ms over the three hops of area relays | About 350 ms for large groups; the 20 s deadline allows 375 ms |
| Tower, each direction | 500 kB/s | About 400 kB/s sent, of which 11% is lost before the tower |
| A relay's own link | 125 kB/s | Up to 112 kB/s, its target. This is the limit that binds |
| Syncs for each station | 3 a second, if all its decisions moved in step | About 40 a second |

Flooding reaches one delay per level but needs more capacity than a storm has, so the planner uses it only on quiet links.
[journal/decisions/dissemination.md](dissemination.md) breaks a level's time down.

## Other protocols

| `storm` | GO rate | Splits | kB per decision | Against a timed cut |
|---|---|---|---|---|
| gonogo | 99.94% | 0 | 66 | At most 2% split |
| Textbook level protocol (`--protocol textbook`, 160 stations at the same density) | 2.1% | 1.0% | 2,083 | At most 2% split |

[proof.md](../../docs/internals/proof.md#two-phase-commit) has two-phase commit, which does better under random loss and always splits under a timed cut.

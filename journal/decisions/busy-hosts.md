# A busy host is not a slow link

[saturated-machine.md](saturated-machine.md) adds fewer frames and longer cutoffs on a busy host, and stolen time in the checker.

All figures are from real processes: `storm-16s` with 800 stations, 120 requests a second and `load.zipf=0.5`, on a quiet 32-core AMD EPYC virtual machine, with data in memory.

## Problem

That run had 34% to 49% GO with a fifth of the CPU idle, and `predicted_go` was 98% where 77% to 81% of the admitted reached GO. Relays took scheduling delay for a queue, and
lowered their capacity. On [20,000 stations](time-breakdown.md), an idle fleet sent 20 times its keepalives.

## The stations

The kernel's receive timestamps, and the time that sending took, give the part of each round trip that was spent in the two hosts. An acknowledgement carries the peer's part.
Timeouts and clock samples keep the whole round trip, so a wrong timestamp cannot affect safety.

| Option | Result |
|---|---|
| Date each input by its timestamp | An earlier prototype: relays spun, with violations |
| Subtract it from the sign of congestion only | Stalls still look like a changed link, and start probes |
| Put each link's mean in place of its sample | On 4 cores of a loaded machine over half of the refusals were `infeasible`, and they outlasted the load by 12 s |
| One mean for each relay, announced as an anomaly of its cell (chosen) | Plans grow, and a refusal is `busy` |

## The proxy

What the proxy delays is link delay to the stations. One run of 30 s each, all with the third option above:

| Proxy | Datagrams over 10 ms late | GO | Admitted; predicted |
|---|---|---|---|
| 4 workers, ordinary goroutines (the host also withheld some CPU in this run) | 137,877 | 63.9% | 96.2%; 97.1% |
| 4 workers, 32 more processors, less garbage collection, stations at niceness 12 | 43,725 | 93.6% | 97.7%; 96.8% |
| 8 workers, 64 more processors, less garbage collection | 33,619 | 97.7% | 98.3%; 97.3% |
| 8 workers that keep a processor, less garbage collection, niceness 12 | 845 | 98.3% | 98.7%; 97.7% |
| **8 workers that keep a processor and a thread** | 6,011 | 99.1% | 99.1%; 98.2% |
| The same with a time slice of 0.1 ms and niceness 12 | 4,062 | 98.9% | 99.0%; 97.9% |

On a machine with other work the variants could not be told apart, and the proxy was still up to 180 ms late. No station can tell that from its link.

## With CPU withheld

On 22 of the 32 cores, for 50 s: 84.0% GO, 790 `busy` and no `infeasible`. Of the admitted 97.0% reached GO, at a predicted 95.8%. The mean wait rose only from 10.8 to 11.2 s, since the deadline is 16 s.

## Refusals under saturation

These runs, and those of the next section, had the density of `storm-wired`, on 2 or 4 cores of a machine whose other work gave it a load of 100 to 250.

With wired relays most refusals were `infeasible` again. The planner's conditions at each of them showed why. The proxy was starved too, and 200 ms late, so the stations measured slow
members, paths, classes and fades. The idle fleet kept all of those, except in a cell with the anomaly of a busy host. That anomaly is small, so it was the first to leave a full advert.

A relay now sets a flag in its advert for 20 s after its hosts were busy, and the idle fleet then has only the nominal delays. The table counts `infeasible` among the refusals, with 320 stations
and 40 s of load. The two builds of a row ran at the same time.

| `max_skew` | Before | With the flag |
|---|---|---|
| 2 s | 862 of 1,601 | 29 of 1,607. This build still kept the fades, and all 29 had some |
| None | 1,419 of 1,660 | 0 of 1,638 |
| 2 s | 1,177 of 1,642 | 0 of 1,586 |

The cost: while a cell's hosts are busy, a deadline that only a steadily slow link makes too short is `busy` there, and has no nearest plan. Not built: a flag for any busy cell that the relay
hears, which would spread that cost to its neighbours, and a higher rank for the anomaly, which would displace delays that plans need.

The flag admits nothing more. Of the admitted, 79%, 94% and 86% reached GO before, and 81%, 95% and 48% with it, at a predicted 99% or more. The last run began with a stall in which the proxy was 1 s late.

## Violations with stolen time

To imitate a hypervisor, the processes of 120 stations were stopped and continued at random, together or in groups, for 30% to 47% of the time. With the runs above, there were 19 runs and 4,164 admitted decisions.

| Rule | Count | What happened |
|---|---|---|
| `late_result` | 216 | All in runs with stops of 150 ms or more on average |
| `slow_busy` | 166 | One in a saturated run, and the rest in runs with such stops |
| `execute_missing` | 17 | In those that were read, the window passed during a stop, and the member raised `missed` or `unconfirmed` |
| `silent_execution_split` | 3 | The stations logged their alarms within the 15 s. The controllers, which were stopped separately, read them 0.5 to 1.3 s too late |

No other rule failed. There were 7 splits against a budget of 83, and 19 execution splits, in which every member that switched had an alarm. The checker knows nothing of stolen time. In three runs whose stops
were then given to it with `check --faults`, 30 violations became none, and a run with the scenario's own `pause` faults had none. One run of 742104a, with field relays, had `execute_missing` and `slow_busy` too.

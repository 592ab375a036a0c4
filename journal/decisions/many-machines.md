# Runs on many machines

Measured on real processes. docs/internals/benchmarks.md has the results.

- **Two executes came 8 ms early**, of 1.1 million, in a first overload run at 83% CPU. The daemon read the
  monotonic clock and then the wall clock, and a preemption between the two moved a deadline. It now reads
  them until they are within 1 ms, in the order that errs late. The simulator cannot show this.
- **A first fault run reported 9,673 violations, all from a wrong declaration.** A replaced machine kept
  running for 31 s after the time given to `check`, and its history went with it, so its votes looked
  impossible. With the true time there were none, but 2,893 decisions were undetermined. The run in the
  docs empties the disk and keeps the history.
- **After those faults 336 requests were refused as infeasible.** The guess is that a relay that starts on a busy
  machine measures long round trips, and its delay estimate kept them. The estimate now falls quickly. The
  second run, which was shorter, had 60, so the cause is not fully removed.
- **500 machines of one core behave like 50 of eight.** `storm-16s` gave 99.56% against 99.73%, with 0.1% of datagrams over 10 ms late. On
  commit b859750, four runs on 50 machines had given 98.7% to 99.5%. Release 0.1.0 gave 99.94% at 20 s on 1,000 machines.
- **One shared virtual machine is unreliable for a large storm.** On 32 AMD EPYC cores, on an earlier commit,
  `storm-1000` gave 99.94% GO when the CPUs waited 15 s for the host, and 86.8, 80.8 and 7.1% when they waited
  369, 492 and 1,068 s. `storm-30s` with all 2,000 stations gave 100, 99.97 and 48.8% at waits of 134, 41 and 467 s.

## Why 50 machines give 85% or 99%

The same build (67d784a) had 85.08% GO in `storm-16s` on one set of 50 virtual machines, and 99.36% on the next. I suspected the stations' CPU use.

| Machine | Cores used by its 40 stations | Steal time | A vote call, at the median |
|---|---|---|---|
| Among the best | 0.7 | None | 0.8 ms |
| The worst | 1.8 | 46% | 12 ms |

The hypervisor withheld the time. Each machine makes about 65,000 context switches a second. Confining the run to 4 of the 8 cores, for fewer wakeups of
idle ones, gave 96.32% against 99.36%. The 16 s storm has 16 ms to spare in a level, so a few such machines cause refusals for every group that touches them.

In the run with machine faults, one machine started 7 s after the load. Its tower then had 2% GO for the whole run. Whether that came from its steal
time or from measurements taken during the start is not known.

## The storm of 2,000 stations at 8a0b872

"This version" is 8a0b872, which had no `max_skew`, no backup links, and other routes.

Shared virtual machines with real disks and an MTU of 1,500, one run each. The command is in [testbed.md](../../docs/reference/testbed.md#run-on-many-hosts).
**The hypervisor withheld CPU time** from the 50 machines: in the first run 12% at the median and 47% at most. Their stations were therefore slower than the scenario says.

| Scenario, seed, load | Machines | GO rate | Of admitted | Wait: mean; p99 | Exposure | Splits |
|---|---|---|---|---|---|---|
| `storm-16s`, 801, 60 s | 500 of 1 core | 98.48% | 99.25% | 11.0; 16.0 s | 3.2 s | 0 of 17,715 |
| `storm-16s`, 811, 40 s | 50 of 8 cores | 96.50% | 98.42% | 10.8; 16.0 s | 3.2 s | 0 of 11,868 |
| The same with release 0.2.0, which had 2 late results | | 95.22% | 95.22% | 16.0; 16.1 s | 8.1 s | 0 of 12,103 |
| `storm-double`, 812, 30 s | | 94.27% | 98.39% | 13.2; 20.0 s | 4.4 s | 0 of 17,273 |
| `storm-30s`, 813, 30 s | | 99.93% | 99.93% | 12.5; 22.4 s | 4.6 s | 0 of 8,971 |
| `short-fades`, 814, 30 s | | 98.54% | 99.37% | 15.4; 24.0 s | 5.2 s | 0 of 8,869 |

The rate follows the machines: commit 67d784a had 99.36% on one set of 50 and 85.08% on another. No more than 500 machines were available.

**Against release 0.2.0.** `storm-16s --set load.zipf=0.5 --set duration=20s`, alternately on the same 50 machines, with seeds 821 to 823:

| | GO rate | Mean wait | Mean exposure | Splits |
|---|---|---|---|---|
| 0.2.0, with 1 late result | 97.2%, 96.4%, 93.9% | 16.0 s | 8.1 to 8.3 s | 0 |
| This version | 95.1%, 86.8%, 82.7% | 10.8 s | 3.1 to 3.2 s | 1 |

Most of that loss is refusals: `min_go` is now 0.9, and was 0.25.

**Machine faults.** In `storm --set duration=75s --seed 831` on the 50 machines, one lost power for 8 s, one was paused for 6 s, one was
partitioned for 6 s, one had a slow disk for 15 s, and one was replaced after 82 s without power. Each runs a whole tower.

| | GO rate | Of unaffected | Wait: mean; p99 | Saved splits | Execution splits |
|---|---|---|---|---|---|
| This version, 22,618 requests | 80.28% | 89.55% | 12.2; 20.0 s | 22 | 265, none silent |
| 0.2.0 on other machines, 22,559 requests | 88.18% | 99.96% | 20 s | 10 | 320, none silent |

**`gonogo check` fails this run.** One machine started 7 s late, and its tower had 2% GO. On that machine and two others without a declared fault,
6 refusals took longer than 1.25 s and one result came 0.26 s after the deadline.
At a0e9858 the same faults and a late start pass `gonogo check` on one machine of 32 cores, with 7 towers, 280 stations, 42 decisions a second and data in memory.
Six of those towers have a fault, and 46.8% of the decisions reach GO.

## The regional storm on real disks

**The question.** One machine of 32 cores runs the storm's loaded area, 1,200 stations on tmpfs, within half a point of the simulator. It cannot hold the fleet: a station with a
fleet file of 20,000 takes 23 MB, or 460 GB in all. Does the whole fleet stay within 1 point and 1 s of the simulator with real disks, and with 2,500 stations on each wired relay,
where no real relay has had over 520? And does a relay's machine that loses power at the peak cost an admitted decision?

Memory sets the size: 24 machines of 8 cores and 32 GB hold 833 stations each. Each of the 8 wired relays gets a machine of 4 cores (`--wired-hosts 8`), so that one can lose power alone.

**First attempt,** at 2f5b6f8e with seed 6101, which the simulator runs to 85.04% GO and a mean wait of 10.0 s. One run was void: two machines, from which the hypervisor withheld 30% and 43% of the time, missed
the start. They and one relay's machine were replaced. The next run had **74.65% GO and 13.6 s**, and `gonogo check` failed with 3 late results and 1 missing `execute`. The machines lost 1% to 50% of their time, 15% at the median.
The table has the requests that reached GO in the simulator, by the worst machine among their members.

| Time withheld | Requests | GO | `busy` | Mean wait; simulated |
|---|---|---|---|---|
| Under 10% | 523 | 98.1% | 0.4% | 11.3 s; 8.6 s |
| 10% to 20% | 3,783 | 90.8% | 3.8% | 12.6 s; 9.8 s |
| 20% to 30% | 5,069 | 92.1% | 2.7% | 13.5 s; 10.0 s |
| 47% and 50% | 1,923 | 64.1% | 18.3% | 17.5 s; 10.1 s |

- A starved machine stalls its proxy too, once for 3.2 s, which is a tower outage that the scenario does not have.
- The relays' links of 1 Gbit/s dropped 105,000 datagrams as overflow. I suspected bursts from the relays. The link model took the age of a stalled proxy's datagram for a backlog, which is fixed.
- Every group waited 2.7 s longer, which is 54 ms a level. Each relay used 1.0 core and waited as long for one, beside the proxy and the tunnel on 4 cores. A profile with 60 cells had 19% in predictions of the level time,
  which each cell with a live decision repeats ten times a second.

**Second attempt.** The question is the same, now with those two fixes and with frames that space out on busy hosts. The power loss is still untried. The relays' machines get 6 cores.

At 68b2f875, one run each. The half fleet has half of the stations, towers, relays, load and faults, and ran on the 16 machines that had lost the least time. That did not help: which machines lose time changes within minutes.

| Run | GO rate | Of unaffected | Mean wait | Time withheld, worst machine | `gonogo check` |
|---|---|---|---|---|---|
| Seed 6102, simulated | 80.21% | 99.96% | 9.8 s | | Passes |
| Real. One machine joined 1.9 s late | 71.43% | 88.84% | 14.5 s | 41% | Passes, with 933 seconds of hosts excused as stolen |
| Real, and the busiest relay's machine without power from 32 s to 47 s | 68.22% | 84.18% | 12.4 s | 67% | Passes, with 1,066 excused |
| Half fleet, seed 6103, simulated | 80.78% | 99.95% | 10.1 s | | Passes |
| Real | 75.17% | 92.95% | 14.2 s | 49% | Passes, with 357 excused |

Of the requests that reached GO in the simulator, and whose members' machines all lost under 30%, 96.6% to 98.2% did so in each band of each run, against 90.8% to 98.1% in the first attempt. They waited 0.6 to 3.6 s longer.
Above 30% it was 12% to 91%. The bands ignore the relays' machines, which lost up to 41%. Requests after the power loss had 84% to 87%, and those before it 76% to 89%, so its cost is below this noise.

**The question is half answered.** The passes above rest on a rule that excused lateness in seconds with stolen time, which I then removed: it had turned failing runs into passes.
Without it both full runs fail, each with 3 late results, and with 57 and 3 late `busy` answers. No other rule failed. The half fleet was not checked again.
Whether the fleet comes within 1 point and 1 s of the simulator needs machines that get their time.
A relay still used 0.92 to 0.97 cores over the whole run, idle time included, so reusing predictions gained less than the 0.6 that I had extrapolated. The largest held 1.1 GB.

## The final code, on small machines

**The question.** Does the final code carry all 20,000 stations within 1 point and 1 s of the simulator, and pass `gonogo check` when a relay's machine loses power? One machine lacks the memory.
The earlier runs left that open, since machines of 8 cores lost up to 67% of their time. In the storm of 2,000 stations, machines of one core had done better than those of eight.
So this attempt uses about the same number of cores in 100 machines of 2 cores and 8 GB, with five towers each, and 8 of 4 cores for the wired relays.

At 06b5663c, with real disks and an MTU of 1,500. The simulated runs have the same seeds and no power loss. A relay's machine was without power for 15 s, from 15 to 20 s into the load.

| Seed | Power loss | GO; simulated | Of unaffected | Mean wait; simulated | Time withheld: median, worst machine | Longest stall of a proxy | `gonogo check` |
|---|---|---|---|---|---|---|---|
| 6201 | No | 78.84%; 82.01% | 95.89% | 12.4; 9.7 s | 6%, 53% | 1.4 s | Fails: 5 missing `execute`, 2 late `busy` |
| 6202 | No | 85.55%; 86.60% | 99.72% | 12.6; 9.8 s | 4%, 38% | 0.8 s | Passes |
| 6203 | No | 84.71%; 85.57% | 99.84% | 12.3; 9.8 s | 4%, 47% | 1.1 s | Passes |
| 6204 | Yes | 82.22%; 84.82% | 96.76% | 12.3; 9.9 s | 4%, 43% | 1.0 s | Passes |
| 6205 | Yes | 79.25%; 84.82% | 93.17% | 12.0; 9.7 s | 6%, 66% | 1.7 s | Fails: 22 late `busy` |
| 6206 | Yes | 77.92%; 81.68% | 95.87% | 12.9; 9.6 s | 4%, 59% | 2.1 s | Fails: 88 late results, 3 late `busy`, 1 missing `execute` |

**The answer is no.** One run is within 1 point, and none is within 1 s. Small machines did lose less time, and the gap in GO fell from 9 points to between 0.9 and 5.6. The code changed too.

- The check failed in the three runs in which one machine stalled for 1.4 s or more. Each violation that it printed as an example was on that machine. The others were not located.
- I read one missing `execute`. The event reached the controller 1.5 s into the window and had expired, ten other members switched, and the group raised `unconfirmed`. No execution split of any run was silent.
- The wait is 2.3 to 3.3 s longer even in the best runs. A guess: the relays, which used 0.8 cores and waited 0.6 for one, and the frames that space out on busy hosts.
- The power loss may cost GO: those runs are 2.6 to 5.6 points under the simulator, and the others 0.9 to 3.2. But two of them also had the worst stalls.
- The first run with a power loss passed, and I nearly stopped there.
- On one of many hosts, the progress line can show a loss above 100%. The reports are not affected.

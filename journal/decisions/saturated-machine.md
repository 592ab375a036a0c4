# 2,000 stations on 32 cores

This continues [member-cpu.md](member-cpu.md) and [busy-hosts.md](busy-hosts.md). All runs are real processes on 32-core AMD EPYC virtual machines, with data on tmpfs: 2,000 stations,
4 wired relays, 300 requests a second with `zipf: 0.5`, 50 rounds in 16 s and `max_skew` of 2 s. **Each row is one run,** of 25 or 30 s with seed 7 unless stated, and like runs differ by 5 points or more.
CPU time is in ms a second for each station, from `schedstat` between 15 and 25 s of the load. The machine has 16.

The [last section](#the-final-comparison) has the latest figures.

## Problem

The run had 63% to 69% GO, against a target of 99% with a mean wait of 6 s. The simulator gives 100% and 4.9 s, with 160 datagrams a second for each station. That traffic would cost about 24 ms.

A profile of the whole machine is flat. Of a saturated member's 10 ms, the engine has about 30%, the store 18%, the API 15%, epoll and the scheduler 13%, the monitor thread 8%, sending 5% and
clocks 3%. No function outside the kernel has over 1.2%. So the largest lever was the number of frames, and the second the stalls of the threads that all stations share.

## Result

**The target of 2,000 stations was missed,** and so was that of 12 ms. These runs are of commit 53f9c767 with the full load and the seeds 9101 to 9103. None had a violation, or 1% of stolen time in its sample.
An attempt before them was void, with 53% stolen time.

| Run | GO, % | Of the admitted | Mean wait, s | CPU time: stations + wired relays + runner | Idle |
|---|---|---|---|---|---|
| 2,000 stations, 60 s | **76.2, 88.9, 90.2** | 98.0, 97.9, 97.9 | 9.0, 9.1, 8.2 | 10.4 + 2.1 + 2.7 | 3% to 6% |
| The first seed without the next two sections' changes | 74.2 | 93.8 | 10.5 | 10.9 + 2.1 + 2.7 | 2% |
| `storm-16s`, 800 stations with field relays, 120 requests a second, `zipf: 0.5`, 60 s | **99.4, 99.4, 99.8** | The same | 10.6, 10.6, 10.5 | 21.6 + 0 + 5.5, from 25 + 7 | 32% to 35% |
| The [loaded area](time-breakdown.md#the-loaded-area), 1,200 stations | **85.6, 84.7, 86.9** | Within 0.1 | 10.2, 10.1, 10.1 | 15.4 + 2.4 + 3.7, against 17.7 + 4.1 for both before | 18% to 19% |
| The same seeds, simulated | 85.6, 85.2, 87.1 | | 10.2, 10.1, 10.1 | | |

The first run also had 4 `infeasible` among 4,001 refusals. The loaded area's CPU time has not fallen: the runner prolongs its syncs to 5 ms with a sleep, so its stations do not get the timer slack below.
Shorter runs of 2,000 stations, before the later changes to wired relays, had 90% to 94% GO. Whether those changes or the longer load explain the difference is not known.

## Fewer frames on a busy host

A saturated host got as many copies as an idle one. Simulated, with 120 stations and a planner that knew nothing of the change:

| Least spacing of a link's frames | Datagrams; syncs a second | Wait | GO |
|---|---|---|---|
| Unchanged | 162; 45 | 4.9 s | 100% |
| A quarter of the round trip | 103; 31 | 5.6 s | 99.7% |
| A half | 77; 22 | 8.6 s | 97.0% |

As a default that would cost every fleet time. So the spacing is a multiple of the mean time for which a round trip waits for processors, which is about 1 ms on an idle host and zero in the simulator.
It saves only the frames that loss causes, and is off at a relay with a guaranteed decision. Not built: that delay as one more input of the interval scale's controller. Its 100 ms period would oscillate against a mean over 1 s.

| Spacing, with the other changes of each pair equal | GO | Of the admitted | Wait |
|---|---|---|---|
| A quarter of the round trip; 3 times the host delay | 85.5%; 91.3% | 95.6%; 95.7% | 7.8; 7.6 s |
| 2; 4.5 times the host delay | 83.7%; 93.2% | 95.3%; 94.9% | 9.9; 7.7 s |
| 3; 7 times, with longer cutoffs (**5 is chosen**) | 90.7%; 93.6% | 98.4%; 98.0% | 8.9; 8.1 s |

## Longer cutoffs while the load rises

Almost all admitted decisions that failed had opened in the first 7 s. Levels then slow down from about 0.1 to 0.2 s, and a plan follows the present level time. The step of the cutoffs now grows
by up to 75% while the initiator's mean host delay exceeds its own average over 5 s. Four runs had 98.0% to 98.4% GO among the admitted, against 92.9% to 97.2% in five without it.
The forecast changes no deadline and refuses nothing. It is not in the advertised slowdown, since any noisy host would then refuse tight requests. With 1,600 stations the wait stayed at 5.4 s, and GO at 100%.

## Stalls of shared threads

| Change | Effect |
|---|---|
| A proxy tick of 2 ms and 8 workers, for 0.5 ms and 16 | 53% to 74% GO, but the first run had 6% stolen time. The tick now grows with the workers |
| `SCHED_BATCH` for the stations | 74% to 82% |
| No collection in the runner; nor in the relays | 82% to 86%; to 96.5%. A relay's collection stopped its cells twice for 3 to 17 ms. `GOGC` is now 600 and 400 |
| 8 processors for the controllers, and 4 for a relay | The runner's time fell from 2.9 to 2.5. Only the first limit stays |
| The relay's poller waits on a timerfd, with no thread of its own | Not measured by itself. It had stalls of 50 ms in which it neither ran nor waited for a core |
| Stations with `SCHED_IDLE` | **Failed.** The proxy was 15 ms late and not 100, but stations waited five times longer: 51% to 69% GO, with up to 36 violations |
| Niceness 8 to 12, for 5 | No gain |
| 6 or 8 cores without stations | 68% to 83% GO, with the proxy as late as before. Those runs still had the collections |

The proxy is still up to 100 to 150 ms late. A worker wakes stations, which the kernel then queues on the worker's core, so a long iteration ran for 13 ms and waited for 47.
No station can tell that from its links, and the remaining refusals come in bursts. Passing the lateness on as a receive timestamp was not tried.

## A punctual proxy makes it worse

I expected that the proxy's lateness caused the refusals, and that removing it would raise the GO rate. Three variants of b329a390 ran `storm-wired.yaml` alternately, for 60 s with the seeds 12002 to 12004.
The first run had 1.8% stolen time, and the others at most 0.2%. CPU time is from `/proc/PID/stat` between 15 and 55 s.

| Variant | GO, % | Of the admitted | Mean wait, s | Datagrams over 10 ms late; worst | CPU time: stations + wired relays + runner | Violations |
|---|---|---|---|---|---|---|
| Unchanged | 73.1, 96.8, 75.0 | 98.7, 99.2, 93.0 | 9.9, 7.5, 8.7 | 7% to 16%; 356 ms | 10.1 + 1.9 + 2.7 | 0 |
| Workers without `LockOSThread`, so that a preemption needs no second thread | 90.8, 79.2, 82.4 | 98.3, 96.2, 98.1 | 8.8, 8.1, 8.6 | 9% to 13%; 282 ms | 10.4 + 2.1 + 2.7 | 0 |
| The runner and the wired relays with `SCHED_RR` (`chrt -r 1 gonogo run`) | 53.5, 64.8, 47.0 | 86.6, 90.2, 85.8 | 11.1, 10.9, 11.3 | Under 0.05%; 36 ms | 8.6 + 3.3 + 3.9 | 371, 259, 365 |

Neither change was kept. The first is within the range of the unchanged runs. The second removes the lateness, but the runner and the relays then take 7.2 of the 16 ms in place of 4.6, probably because their batches are smaller.
The stations get the rest, and miss their deadlines: 699 violations were `late_result`, 286 `slow_busy` and 10 `execute_missing`. `SCHED_IDLE` above failed in the same way.
**The machine lacks the CPU time, and priorities only choose who waits.** The lateness is still passed to the stations as link delay, and the report warns of it.

## A member's CPU time

Variants ran side by side in one fleet of 1,400 or 2,000, with 200 or more stations each.

| Variant | CPU time | Verdict |
|---|---|---|
| Timer slack of 200 ms, so that the monitor thread rarely runs | -9%, and half of the context switches | Kept with 100 ms, **only for a testbed's stations in memory** |
| Huge pages for the heap; for the executable | -2%; -1%. Both, on top of the slack: -6% | Dropped: the first needs the heap's addresses from `/proc`, and the second a copy of the program |
| `GOGC=400`; pinning to 1 or 4 cores | 0%; within 2% | Dropped |

On a real disk a slack of 10 ms gained 9%, and 100 ms gained 13% (40 stations each, on a loaded machine). But the monitor thread is what frees the engine from a slow sync, so a real station keeps 1 ms.
The slack cannot follow the disk: `AllThreadsSyscall` stops the world and waits for a thread that is stalled in a sync, and setting one thread's slack needs `CAP_SYS_NICE`.

Still untried, with estimates from the profile: marks that wait for the next level's sync (4% of a member), events without what the controller already has (4% of the whole), a path check without
allocation (1.5%), and one system call less for each reading of the clock (1%). Profile-guided optimisation was not repeated. Together they are short of the 18% that the target needs, by my estimate.

## Stolen time

Runs with 4% to 14% stolen time had 48% to 66% GO, so no figure of a saturated virtual machine means much without it. The runner now records the longest time stolen from one core in each second.
Above the tolerance of 0.25 s the checker treats that second as a pause of the host, warns, and marks no decision as affected. The proxy's lateness would cover stopped processes too, but the stations' own load causes it, and must excuse nothing.
Two runs with 35% and 53% stolen time had 5% GO and no violation. Only 20% and 61% of their admitted decisions reached GO, so **stalls of that size still cost GO.**

That excuse was later removed, and only the warning stays: see [the runs on many machines](many-machines.md#the-regional-storm-on-real-disks). The runs above were checked with it.

## The final comparison

Commit 06b5663c ran alternately with a234a0f (0.1.0) and 4e98aa9 (0.4.0), with the seeds 12101 to 12103. [benchmarks.md](../../docs/internals/benchmarks.md) has the commands and the rates. None of the 30 runs was dropped or repeated, and none had over 0.8% stolen time.
The verdicts are those of `gonogo run`, which calls the checker of `gonogo check`. Each release used its own runner, proxy and checker, so the comparison includes their changes.
CPU time is from `/proc/PID/stat` between 15 and 55 s, or 10 and 25 s in runs with faults. All three releases accept the same scenario file, and count the same all-YES requests in the simulator.

| Target | Result | Met |
|---|---|---|
| 800 stations with field relays: 99% GO | 99.8%, 99.8%, 99.6%. 0.4.0 had 72% to 83%, and 0.1.0 89% to 91% | Yes |
| `storm-wired.yaml`: 99% GO and 6 s | 85.7%, 81.5%, 83.9%, and 8.8 to 9.1 s. 0.4.0 had 33% to 40%, without `max_skew` | **No** |
| `storm-area.yaml`: within 1 point and 1 s of the simulator | Within 0.4 points and 0.2 s | Yes |
| 12 ms of CPU time for each station, and half of 0.4.0 | At 800 stations 21.6 + 5.5 for the runner. 0.4.0 had 24.0 + 6.5 and refused a fifth; 0.1.0 had 17.0 + 5.0 | **No** |
| A wired relay with 500 stations: 4 cores | 1.8 to 1.9, and 3.0 to 3.1 with 1,000 | Yes |
| A killed wired relay costs no admitted decision | 0, 3 and 0 missed GO, of about 6,600 each. None did in the simulator, nor in a trial run at 1efd0556 or b329a390 | **Not shown** |

I kept no history of the real runs, so I cannot say whether those 3 decisions were open at the kill. The six runs with 800 stations, wired relays and no fault lost none.

**One seed is worse than 0.4.0 in the simulator.** With 2,000 stations, field relays and `load.zipf=0.5`, seed 12101 has 97.45% GO against 99.43%. Its 389 `busy` answers are spread evenly from 6 s to the end of the load, and the worst tower has 79% against 98%.
The other two seeds have 6 and 4 `busy` answers. The cause was not traced.

**0.4.0 with wired relays.** These runs alternated with 1efd0556, shortly before the final commit, on the same seeds and without `max_skew`. All pass the check. The runs of 0.4.0 had more stolen time, which overstates the gap.

| Scenario | Version | GO, % | Mean wait, s | Stolen time, % |
|---|---|---|---|---|
| 800 stations, 2 wired relays, 30 s | 0.4.0 | 67.0, 86.6, 85.2 | 13.2, 9.9, 10.5 | 21.2, 0.2, 1.2 |
| | 1efd0556 | 100, 100, 100 | 6.8, 6.9, 6.8 | 0.1, 0.2, 0.0 |
| `storm-area.yaml` | 0.4.0 | 62.5, 75.3, 81.3 | 17.7, 16.6, 17.1 | 7.7, 6.8, 1.2 |
| | 1efd0556 | 84.1, 84.1, 85.3 | 11.9, 12.2, 11.8 | 0.2, 0.2, 0.1 |

**Trial runs with stolen time,** one each, with seed 12001 at b329a390 unless stated. A few percent cost nothing where the machine had idle cores. With a third or more, the check fails.

| Run | Stolen time | GO | Violations |
|---|---|---|---|
| 800 stations, 2 wired relays, `max_skew` | 4.7% | 100% | 0 |
| `storm-area.yaml`, which has 86.8% in the simulator | 6.7% | 86.6% | 0 |
| 800 stations, field relays, `max_skew`, 30 s; seed 12005 at 1efd0556 | 10.4% | 98.7% | 0 |
| `storm-wired.yaml` | 37% | 9.1% | 41 `slow_busy`, 1 `late_result` |
| 800 stations, field relays | 47% | 10.8% | 1 `slow_busy`, 2 `late_result` |
| The same with 0.1.0 | 52% | 7.9% | 1 `slow_busy`, 1 `late_result` |
| The same with 0.4.0 | 7.4% | 58.1% | 0 |

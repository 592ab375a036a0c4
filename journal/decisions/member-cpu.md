# A member's CPU time, memory and flash

Later work on the whole machine is in [saturated-machine.md](saturated-machine.md).

All figures are from real processes on AMD EPYC virtual machines, with data on tmpfs unless stated. CPU time is in ms a second, from `schedstat`.

## Problem

In the storm a station of 4e98aa9 cost 24 ms with its share of the runner, on the machine of the first profile. A C program that makes only the same datagrams, wake-ups,
proxy hop and syncs cost 4.5. The goal was 12 ms and half of 4e98aa9, so that 2,000 stations fit 32 cores. **It was missed.**

| Part of the first profile | Share |
|---|---|
| HTTP, JSON and events, at the station and in the controllers | 26% |
| Engine and planner | 22% |
| Wake-ups: epoll, the Go scheduler, its monitor thread (sysmon), timers | 15% |
| Store, of which the write marker and the path check 5% | 12% |
| UDP; proxy | 6%; 5% |
| `ppoll` and two `clock_gettime` in each call of the engine | 4% |

Throwaway prototypes gained 39% of a member's time, but left out validation, approvals and the store's checks:

| Prototype | Member CPU | What became of it |
|---|---|---|
| Huge pages for heap and executable | -14% | Dropped, see below |
| Raw system calls for the log and for TCP | -11% | Kept for the event connection only |
| Calls without huma or a response body | -8% | Replaced by calls on the event connection |
| No marker, `stat` or read for each sync | -5% | All three checks stay |
| Cached `ppoll`, clocks without a system call | -5% | The poll precedes claims only. The clocks are unchanged |
| PGO, `GOGC=300`, pinning, `SCHED_BATCH` | 0 to -2% | Dropped |
| A relay batches its input for 2 to 3 ms | Relay -20% | Dropped: GO fell from 99.4% to 92.8% |
| Input dated by the kernel's timestamps | | Dropped: relays spun, with violations |

## Result

A quiet machine of 32 cores, `storm-16s` with 600 stations on 15 towers, 90 requests a second, `load.zipf=0.5` and a deadline of 24 s, so that both builds admit the
same work. Three alternating runs, each sampled from 15 to 25 s of the load. These use field relays.

| | 4e98aa9 | With the changes | Change |
|---|---|---|---|
| **On a real disk,** with 240 stations: a member | 33.8, 32.5, 31.8 | 30.2, 27.8, 29.6 | -9% |
| The same: its context switches a second | 528 | 473 | |
| On tmpfs, with the raw log that was later removed: a member | 22.4, 21.9, 22.0 | 14.8, 14.7, 14.5 | -34% |
| The same: mean of all stations | 28.7, 28.3, 28.5 | 21.4, 21.1, 20.9 | -26% |
| The same: the runner, for each station | 8.2, 8.1, 8.1 | 7.0, 7.0, 7.0 | -14% |
| The same: a member's context switches a second | 286 | 128 | |

**Today's code has no clean measurement on tmpfs.** Without the raw log a member cost 6% and 12% more in two pairs of small fleets, which gives an estimate of 16 ms, or 27% below 4e98aa9.
In those pairs, on a loaded machine, it was 14% and 30% below 4e98aa9; the second admitted fewer decisions. A sync on a real disk blocks, and the context switches that follow are untouched.

`storm-wired` on the quiet machine, at the same density, with 30 s of load and **with the raw log**. No run broke a promise.

| Stations | GO | Mean wait | A member; wired relays and runner, for each station | Idle |
|---|---|---|---|---|
| 1,200 | 100% | 5.1 s | 15.7; 3.1 and 5.6 | 8% |
| 1,600 | 96.6%, 94.4%. With `SCHED_BATCH` 87.2%, 95.7% | 7.2 to 8.2 s | 12.8; 2.3 and 3.9 | 3% to 6% |
| 2,000 | 62.6%, 68.8%. With `SCHED_BATCH` 84.4%, 75.8%. With huge pages 77.8%. With both 69.3% | 9.0 to 10.8 s | 10; 1.9 and 3.0 | 2% to 8% |

A saturated member costs less because it does less: 23 to 33 syncs a second at 2,000 stations, against 48 at 1,200. In the two runs at 2,000 that counted them, **over half of the refusals were
`infeasible`**, which a lack of CPU should never cause. [That is fixed](busy-hosts.md#refusals-under-saturation).

A repeat without the raw log was void, since the hypervisor withheld up to half of the CPU time. Its runs had 2% GO with 2,037 violations at 1,200 stations, and 16% with 4 at 2,000.
Their kinds were not recorded, and [smaller runs](busy-hosts.md#violations-with-stolen-time) showed only lateness.

## Each change

Small fleets of both builds ran at the same time on a heavily loaded machine, one run each. Such a pair can differ by 5 points by chance, so the switches are the firmer figure.

| Change | Member CPU | Context switches a second |
|---|---|---|
| Votes, results, heartbeats and clock readings on the event connection | -13%; runner -17% | 270 to 253 |
| Raw system calls on that connection and on tmpfs (the second was removed); a marker that does not allocate | -12% | 266 to 171 |
| Timers with slack; `ppoll` only before a claim; names without a search. Measured together | -8%. The poll was about 4% of the samples | 173 to 141 |
| No ticker in pebble | Not separated under load. Idle: 2.2 to 0.8 | 133 to 117 in two runs. Idle: 43 to 10 |
| Periodic tasks in one wake-up, and heartbeats on the connection | Idle: 2.4 to 2.2; runner 2.5 to 1.3 | Idle: 46 to 43 |
| Cached timer queues, kept paths, one goroutine for calls. Both builds in one fleet, then exchanged | -2.5% | |

### Calls on the event connection

| Option | Verdict |
|---|---|
| WebSocket | Not built: the client depends on the standard library alone |
| A POST with a streamed body | Not built: a proxy that buffers request bodies would hang it |
| An HTTP upgrade, with the stream's own format in both directions | Chosen. A proxy that drops the header leaves an ordinary stream, and the client then uses HTTP requests |

The calls go to the handlers of the HTTP operations, and their bodies are checked against the same schemas. That takes four passes over a body, so a connection remembers its last
valid vote and result. The client reads on a goroutine of its own, since a program may vote from the loop that calls `Next`. Only `Next` answers a heartbeat, as before.

### Raw system calls

An ordinary system call after an idle moment wakes sysmon, which polls once and sleeps again. Package `rawio` avoids that on the event connection, whose socket never blocks.

The log had raw calls on tmpfs too (1b5445b), on the guess that they cannot stall there. A test that stalled `fdatasync` through seccomp then froze whole stations, presumably at their next
garbage collection, and a member with GO missed its execution. The path also served no real station, so it was removed.

### Timers

A count of a member's wake-ups showed 39 timers a second that sent a datagram, and 33 that sent none: 22 checks of clocks around executions, 5 of the watch on its relay, and 6 others.
They now have 40 to 100 ms of slack, which they use only if no datagram arrives. With wired relays about 6 a second remain.

Pebble's compaction scheduler has a ticker of 100 ms. It took 0.4% in the profile, because its cost was counted under epoll and sysmon. Only the timeouts in an `strace` showed it.

## What failed

- **Wrong guess: wake-ups are the cost.** With the raw log they fell by 55%, and the CPU time by a third. The C program cost 3.6 ms for a member while ours cost 17.6 beside it. The
  rest is code that runs with cold caches: no function outside the kernel has 2% of the samples.
- **Huge pages for the heap** gained 5% to 10% on the loaded machine, and 1% with 1,200 stations on the quiet one, for 1 to 3 MB a station. The linker's output was in huge pages already.
- **Archiving every 128 or 64 decisions,** for smaller checkpoints, saved 2% or 3% of the bytes in calm, and cost 14% or 47% more in a storm.
- **A smaller write than a page** was not tried. It would endanger the previous frame, and flash writes no less.

## Where it stopped

Samples with 2,000 stations, wired relays and the raw log, by the innermost package or system call. The members have two thirds of the time, the runner a fifth, and the wired relays the rest.

| Members | Share | Runner | Share |
|---|---|---|---|
| Engine, with transport, sessions and planning | 25% | Proxy, with its system calls | 39% |
| Epoll, scheduler, timers and clocks | 20% | Client and JSON | 21% |
| Store, with its system calls | 14% | The controllers' sockets | 11% |
| API, JSON and TCP | 12% | Allocation and stacks | 10% |
| UDP; the driver; allocation and page faults | 7% each | Scheduler | 8% |

For a real disk, an asynchronous sync is untried. Also untried, with an estimate from these shares: events that leave out what the controller already has (4% of the whole), sending a due copy early when the process is awake anyway (5%), and
letting the marks `executed` and `finished` wait for the next level's sync (3%).

## Memory

An idle station with the fleet file of 20,000 had 36 MB of private memory, of which 15 MB were live. Each name kept its whole CSV row (3.3 MB), and the garbage of loading stayed resident.
With copied strings, and `debug.FreeOSMemory` after a fleet is loaded, it has 18 MB (median of 20 stations).

## Flash

Each level needs its sync, and a sync costs a page. Of a storm's 38 syncs a second, 25 have levels, and 13 have only a vote, an execution, a result or the end of a decision.
What bought no durability was the archive's compaction. `BenchmarkWrite/storm` without its sleep, over 150,000 batches and 107,000 decisions, one run each:

| `L0CompactionThreshold`; `LBaseMaxBytes` | Bytes a batch |
|---|---|
| 4; 4 MiB (before) | 7,639 |
| 8; 4 MiB | 6,193 |
| 16; 4 MiB | 5,434 |
| 8; 1 MiB | 5,410 |
| **4; 512 KiB (chosen,** since a lookup reads every table of level 0) | 5,455 |

A short run has no archive to compact, so its 1.2 MB for each decision is unchanged.

Under `everyday`, with 80 stations on ext4 for 400 s, a station wrote 21.6 kB a second, and the busiest 27.4. One store at that rate on a loop device made the device write 26.3 kB a second
with the defaults of ext4, and 22.5 with `lazytime,commit=60`. The difference is the journal of the file times and the write marker. No eMMC was measured.

## ARMv7

`gonogo demo` of the ARMv7 build passed under qemu-user 7.2, with 100% GO among unaffected decisions and no violation. It first failed, since qemu lacks `SO_TIMESTAMPNS`; the sockets now use `SO_TIMESTAMP`.
A member took 67 ms of emulation a second, which says nothing about a real gateway.

# Where the time goes at 20,000 stations

## The question that needs many machines

Where does a decision's wait go in the regional storm on real processes, and is it the protocol, the links or the hosts that make the last members last?

One machine of 32 cores and 128 GiB cannot answer that. A station that holds the fleet file of 20,000 has 28 MB of proportional memory
(201 of them measured, one host's share of 100), so the fleet needs 560 GB. The smallest cluster with room for that and for the page cache
is 32 machines of 8 cores and 32 GiB.

## Method

Commit d7cef27, which decides as 4e98aa9 does. The scenario is the regional storm: 20,000 stations under 500 towers of 3 Mbit/s, 8 wired relays, 300 decisions
a second for 45 s with most of them in 6% of the fleet, 10% loss in fades of 200 ms, 5 ms syncs, 25 towers that fail for good, 50 rounds, no `max_skew`, seed 4101.
`gonogo run --hosts` ran it on 32 shared virtual machines (AMD EPYC, 8 cores, real disks, an MTU of 1,500), each with 600 or 640 stations. The same seed ran in `gonogo sim`.
The phases are the report's `milestones`, and the shares of time are the history's `usage` entries.

A first run gave 43.7% GO with 114 violations. Five hosts were not ready when its load began, 100 s after the launch, so the table has the second run, with about 190 s.

## The table

Times are seconds from submission, among decisions with GO: the median decision, then the slowest 1%. "Half", "90%" and "last" are the members of a group.

| | Real processes | Simulated | Limit |
|---|---|---|---|
| GO rate | **52.7%** | 74.2% | At most 77.8%, the simulator's ceiling |
| Without a dark member | 69.4% | 99.8% | 100% |
| Mean wait; slowest 1% | **16.3; 32.7** | 16.5; 35.2 | **5.0; 13.1** |
| Proposal: half, 90%, last | 0.19, 0.28, 0.37; 1.9, 5.5, 7.0 | 0.17, 0.24, 0.28; 1.0, 1.5, 1.7 | |
| Vote saved | 0.24, 0.36, 0.43; 2.0, 5.5, 7.1 | 0.22, 0.29, 0.34; 1.0, 1.5, 1.7 | |
| GO known | 8.80, 8.90, 8.95; 24.2, 24.4, 24.5 | 8.90, 9.00, 9.05; 23.3, 23.6, 23.7 | |
| `execute` | 15.58, 15.59, 15.60; 32.7, 32.7, 32.7 | 16.01 for all; 35.2 | |
| `completed` | 16.6, 16.8, 16.9; 41.9, 45.0, 46.1 | 16.6, 16.7, 16.7; 36.7, 37.2, 37.2 | |
| Saved splits, against the budget | 28 of 222 | 12 of 267 | |

**The limit** is a Monte Carlo estimate over 4,000 groups of this scenario: K uniform in 1 to 50, and K+1 exchanges through a wired relay, each waiting for its slowest
member's two hops, jitter, sync and fades. It has free retransmission, no queue, no CPU time, no slack and no settle period. Without fades it is 3.5 s. The wait is 3.3 times the limit.

**Where a station's time goes,** in milliseconds of each second of the load, on real processes. The columns overlap, since a station has several threads.

| Station | On a core | Waiting for a core | In syncs | Sending, at its link's rate |
|---|---|---|---|---|
| A member, weighted by its decisions | 12 | 107 | 86 | 13 on cellular, 63 on radio (1.6 kB/s) |
| A member with no decision | 1.8 | 41 | 0.2 | 1 to 4 |
| A field relay of the 30 busiest towers | 77 | 405 | 156 | 380 (48 kB/s) |
| A wired relay | 155 | 535 | 0 | 2 (243 kB/s; 36 in the simulator) |

All stations together used 106 of the 256 cores. The hosts were 14% to 64% idle, and the hypervisor withheld 0% to 46% of their time, 6% at the median.

## What it says

**The stations mostly wait, and for each other.** A member computes for 1% of the time. The median decision spends 0.4 s on votes, 8.5 s on levels, and **6.7 s
after every member knows GO**, waiting for T(K). That last part is slack for fades and the settle period, and is the largest gap to the limit. Levels take 1.8 times their limit.

**There is no long tail inside a group.** From 90% to the last member takes under 0.1 s at the median in every phase, because each level waits for all. The tail is between
decisions. Every one of the slowest 1% had 20 or more members (mean wait 24.0 s, against 16.0 s), which meet a fade in almost every level.

**The last ones, and the lost GOs, follow the hosts.** The proxy of 25 hosts was over 1 s late at some time, and that of 13 over 2 s, up to 6 s. Among decisions with no member that any injected fault touched:

| | Decisions | GO | Refused |
|---|---|---|---|
| With a member on one of those 13 hosts | 4,268 | 62% | 20% |
| Without | 2,778 | 91% | 5% |

`gonogo check` fails the run, with 25 late results, 4 late `busy` and 4 members with GO that were not told to execute, each of which had an alarm. All 33 were on 8 hosts, each of which
was over 1.3 s late at some time. The first run had one execution split with no alarm within 15 s, which is untraced.

**Delay on the host makes more traffic.** Before the load, the idle fleet sent 22.8 million datagrams in 190 s, which is 6 a second for each station. The simulated fleet sends 0.3, set-up included.
Under load, towers dropped 865,000 datagrams from full queues, against 3,800. The guess is that relays probe after each unexpected round trip, and fail over when a host stalls; neither is confirmed.

## What follows

| Change | The gap that it addresses |
|---|---|
| Early execution (`max_skew`), and less slack | 6.7 s of waiting after GO is known |
| Wired relays own the cells | Levels at 1.8 times their limit; field relays that wait for a core 40% of the time |
| A backup link | The 22 points of GO that dark towers take, and the fades that the slack pays for |
| A slow host lengthens plans, and starts no probes or failovers | 21.5 points between real processes and the simulator |
| Fewer wake-ups and less memory for an idle station | 1.8 ms and 28 MB, times 20,000 |

After the action redesign, the RPC layer and the changes to planning (b628413), the same seed in the simulator has 74.3% GO and a mean wait of 16.3 s, and `predicted_go` is still too high
(99.95% against 98.2%). The run on real processes was not repeated, so what the [busy-host changes](busy-hosts.md) gain at this size is unknown.

## After wired relays and early execution

Commit b54f2a86 ran on one virtual machine of 32 cores (AMD EPYC) with `gonogo run` and data on tmpfs, once for each of the seeds 73501 to 73503. Cells list the seeds in that order.
CPU time is from `schedstat`, between 15 and 35 s of the load: all station processes, wired relays included, plus the runner, divided by the number of stations.
Stolen time is from `/proc/stat` in the same interval. **No run had a violation.**

### The loaded area

The scenario is the loaded area of the regional storm alone: 1,200 stations under 30 towers, 4 wired relays, 234 decisions a second for 45 s, with `max_skew` of 2 s and no backup link.
Four stations are dark throughout, the three busiest towers fail for good at 27 s, and a random tower fails for 3 s in every 11 s. The whole fleet on real disks was not run again,
so this table and the first differ in scenario, storage and machines as well as in code.

| | Real processes | Simulated |
|---|---|---|
| GO rate, % | **85.9, 83.9, 84.3** | 85.8, 84.2, 84.7 |
| Among unaffected decisions, % | 99.93, 99.98, 99.94 | 100, 100, 99.98 |
| `busy`, of about 10,600 requests. None was `infeasible` | 0, 0, 3 | 0, 0, 0 |
| Mean wait, s | **10.3, 10.2, 10.2** | 10.1, 10.0, 10.3 |
| Slowest 1%, s | 25.1, 24.8, 26.0 | 24.1, 23.9, 26.0 |
| Last member of the median decision, s: proposal | 0.16, 0.15, 0.16 | 0.15, 0.15, 0.15 |
| Vote saved | 0.20, 0.20, 0.20 | 0.19, 0.19, 0.19 |
| GO known | 5.64, 5.51, 5.58 | 5.47, 5.36, 5.42 |
| `execute` | 9.85, 9.67, 9.72 | 9.62, 9.51, 9.73 |
| `completed` | 10.23, 10.06, 10.18 | 10.00, 9.90, 10.15 |
| Saved splits, against a budget of about 210. Execution splits numbered the same | 4, 6, 6 | 7, 10, 6 |
| CPU time for each station, ms a second: stations + runner | 17.9 + 4.1, 17.6 + 4.1, 17.6 + 4.0 | |
| Stolen time, % | 0.2, 0.4, 0.7 | |

Real processes are within 0.5 points and 0.2 s of the simulator. The median decision spends 0.2 s on votes, 5.4 s on levels, and **still 4.2 s between knowing GO and executing**.
The wait is twice the limit of the first table.

### Field relays on a busy machine

`storm-16s` with `fleet.stations=800`, `fleet.towers=20`, `load.rate=120`, `load.zipf=0.5` and `duration=40s` has no wired relay and no skew. The two commits ran alternately.

| | 4e98aa9 | b54f2a86 |
|---|---|---|
| GO rate, % | 74.1, 73.0, (23.9) | **99.7, 99.1, 98.0** |
| Among admitted decisions, % | 98.3, 97.0, (87.8) | 99.9, 99.6, 99.4 |
| `busy`, of about 4,800 requests | 1,160, 1,211, (2,785) | 7, 24, 70 |
| `infeasible` | 9, 0, (734) | 0, 0, 0 |
| Mean wait, s. The slowest 1% took 16.0 s in every run | 11.1, 10.9, (10.3) | 10.6, 10.7, 10.8 |
| Saved splits and execution splits | 0 | 0 |
| CPU time for each station, ms a second: stations + runner | 22.7 + 6.0, 23.3 + 6.1, (16.1 + 3.8) | 24.9 + 7.0, 25.3 + 7.0, 25.1 + 6.9 |
| Stolen time, % | 0.9, 1.1, (25.8) | 0.5, 1.6, 2.2 |

The run in parentheses is void, because the hypervisor withheld a quarter of its CPU time. **The goal of 99% GO held in two runs of three,** and the third had the most stolen time.
In the two valid pairs a station used 10% to 11% more CPU time than at 4e98aa9, while the fleet admitted a third more decisions. That is roughly 16% less for each admitted decision, far from the [goal of half](member-cpu.md).

# The simulator's scheduler

## Problem

All tuning goes through the simulator, and the storm is about 250,000 datagrams per simulated second,
each encrypted, decrypted and handled by a production engine. One core cannot do that in real time. A
seed must still replay exactly on any number of cores, and every queue must see datagrams in their true
order of arrival.

## Design

It is a conservative parallel discrete-event simulation with one shard for each tower and each wired
relay. Let L be the least link delay. The obvious window is L. But a datagram crosses two links, and
the towers lie between them, so the towers can run on a clock shifted by L: in a window from T to T+2L
a shard runs its downlink to T+L, its stations to T+2L and its uplink to T+3L. That gives a window of 2L
(40 ms; 10 ms with wired relays) with one barrier.

No station can affect another inside a window. So each has its own small event queue and handles all its
events of the window consecutively, while its state is in cache.

Exact replay needs no ordered exchange between shards. Ties at a tower are broken by sender and sequence
number, and each direction of each link has its own random stream. A test compares 1 worker, 8 workers,
global time order and windows a seventh as long, with engines whose output depends on a digest of all
their inputs.

Workers are goroutines started for each window, as many as the previous window's work pays for. Nothing
spins, so a small or idle world stays on one core. The history of a window is handed to the checker
while the next window runs.

## Measurements

Wall time per simulated second of the simulator alone: 2,000 stub engines, 200,000 datagrams, 100,000
syncs (the workload of `BenchmarkStormTraffic`). Three alternating runs on a shared 32-core Xeon
(load average about 8).

| Variant | Workers | ms per simulated second |
|---|---|---|
| All stations in global time order | 1 | 502, 467, 496 |
| Each station's events consecutively | 1 | 324, 314, 311 |
| The same | 4 | 68, 73, 71 |
| The same, window 2L (chosen) | 16 | 32, 38, 31 |
| Window L | 16 | 60, 42, 47 |
| Window L/2 | 16 | 72, 55, 77 |

Consecutive handling alone gains 1.55 times, and the window of 2L about 1.5 times at 16 workers. The
speed-up at 4 workers is above 4; the likely cause, not confirmed, is that four cores have four times the
private cache. The steady state allocates about 200 to 600 objects per simulated second.

Global time order remains as the mode for hooks, because an adaptive adversary must not see the future.

Expanding 20,000 stations and 180,000 decisions takes 1.4 s (`BenchmarkExpand20000Stations`).

## Fades without state

A fade must be the same in both directions, at any time and on any host. Stepping a Markov chain would
need all history and queries in order, and the two directions are queried at different times. Instead the
state is redrawn at the ticks of a Poisson process whose ticks are a hash of the seed and a time cell. A
query looks back about one cell. Fade lengths are exactly exponential, which a test confirms by their
mean and median.

## Memory of the simulated disks

Records were the largest part of a run's live heap, and they grow with every decision. As Go structs they took 56 MB for
3,616 decisions on 400 stations, or about 690 bytes a member. In the store's own encoding they take 19 MB (one heap profile
each). The encoding also makes a simulated restart lose any field that a real disk would.

In a profile of 600 decisions a second on 400 stations, the disks, controllers, link model, checker and ceiling together
took about a tenth of the CPU time and the engines most of the rest, so the scheduler was left as it is.

## Not built

- Optimistic scheduling with rollback: engines cannot be copied cheaply, and the lookahead is large.
- A task for each station in place of each tower: it balances better but needs more barriers a window.
  With 50 towers, the slowest tower bounds a window, and a wired relay is a single engine anyway.

## With production engines

One profiled run of `gonogo sim storm --set duration=30s` with the first, untuned engine (13.4 million
datagrams, saturated towers) took 17 s for 56 simulated seconds on the same busy machine, using 12 cores on
average. The simulator and the link model took 11% of the CPU time, and X25519 in session handshakes 39%.
The expectation that encryption of frames and the event queues would dominate was wrong.

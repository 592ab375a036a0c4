# The proxy and the runner

All figures are from real processes on one 32-core Xeon virtual machine, unless marked simulated. Other
work kept its load average between 10 and 20, except for the worker table, so maxima are pessimistic.

## Problem

A storm is about 250,000 small datagrams a second. The proxy must run the simulator's link model on them
without privileges, add well under a link delay (20 ms) of its own, and leave the cores to 2,000 stations.
On many hosts, a tower's queue must stay in one place, although packets between hosts are expensive and
clocks differ by tens of milliseconds.

## Sockets

A station must see its peer's fleet address as the source, so the proxy needs one address for each station.

| Option | Result |
|---|---|
| A socket for each station | Not built. Each read returns about one datagram, and it arrives at the receiver's socket, while the first stage of the model belongs to the sender's tower |
| One wildcard socket, addresses in `IP_PKTINFO` | The 1-worker row below: loses half |
| **A `SO_REUSEPORT` group, steered by a 3-instruction BPF program on the source address** | Chosen. A datagram arrives at the worker that owns its sender |

`BenchmarkForwarding`: 250,000 datagrams a second of 40 bytes between 2,000 sockets, for 3 s, on a quiet machine.

| Workers | Forwarded a second | Machine drops | Mean lateness | Maximum |
|---|---|---|---|---|
| 1 | 130,816 | 357,623 | 99 ms | 118 ms |
| 2 | 236,873 | 34,250 | 65 ms | 208 ms |
| 4 | 250,040 | 0 | 0.48 ms | 5.6 ms |
| 8 | 250,038 | 0 | 0.37 ms | 6.9 ms |

One worker tops out near 8 µs a datagram. In a profile of a run, `sendmmsg` was 70% of a worker's working
time, since a loopback send also runs the receiver's stack and wakes it. The default of one worker for 250
stations keeps each at a quarter of its limit. Allocations were 8 for each 250 datagrams, including the
growth of the packet pool and the benchmark's own readers.

## Timing

Workers poll, and are never woken by a datagram. The model starts from the kernel's receive timestamp, so
time in the socket is part of the modelled link delay. Each variant changes one thing; 4 workers, three
alternating runs of 2 s, no drops in any. CPU includes the benchmark's senders and readers.

| Variant | Mean lateness, µs | CPU, s |
|---|---|---|
| **`nanosleep`, 500 µs tick, batches of 64** | 334, 330, 331 | 21.2, 20.4, 19.8 |
| One datagram for each system call | 365, 348, 382 | 20.4, 19.8, 19.5 |
| 100 µs tick | 151, 131, 126 | 19.8, 19.3, 18.6 |
| `time.Sleep` | 596, 588, 561 | 18.9, 18.7, 18.4 |
| `timerfd` through the runtime's poller | 369, 406, 376 | 20.5, 20.1, 20.2 |

Two guesses were wrong. Batching gained no CPU that this benchmark can show: the cost is in each datagram's
path through the kernel, not in the system call. And `nanosleep` was expected to be costly on one core,
where the runtime must hand the processor off; idle for 4 s it took 0.13 s, `timerfd` 0.13 s and `time.Sleep` 0.11 s.

The 100 µs tick is more punctual at no visible cost under full load. It was not taken, because it allows five
times the wakeups under moderate load, where cores are scarce, for 0.2 ms on a path of 40 ms or more. That
cost was not measured.

## Many hosts

Sending each datagram with its remaining delay would add the real transit to the modelled one. Trusting wall
clocks would add their offset. A bundle therefore carries modelled times on the sender's clock, and the
receiver estimates the offset from the minimum transit in both directions.

The model has no delay between a tower's uplink and the next tower's downlink, which is exactly where the hop
between hosts falls. So the downlink stage runs half a link delay (10 ms) after its modelled time, in modelled
order, and the receiver's link delay hides that. 4 ms of it is spent on filling bundles.

`small` with 8 s of load, one run each; the 16 hosts were processes on loopback, with dedicated tower hosts,
so every datagram made 2 or 3 hops:

| Run | GO | Median time to early GO | kB a decision | Observed loss |
|---|---|---|---|---|
| Simulated | 167 of 167 | 13.2 s | 89.6 | 20.0% |
| 1 host | 167 of 167 | 12.5 s | 93.8 | 20.0% |
| 16 hosts | 167 of 167 | 12.5 s | 91.5 | 20.1% |

One station host received 35,368 datagrams and sent 5,513 bundles. Loopback has no real transit and one clock,
so the offset estimate is covered only by a unit test here.

## The runner

- Go may end the thread that forked a child, and the kernel's parent-death signal follows the thread. Children
  are forked from a few locked threads, which also carry the stations' niceness.
- Disk and clock faults are counters in a shared memory file. A pipe would need a resend after each restart,
  and would race with the station's first write.
- With a stand-in engine at 300 decisions a second, the runner used 3 to 3.6 cores: the proxy 17%, JSON
  decoding 17%, the history sink 13%. The sink ran under one mutex, on each vote's new goroutine, so it moved
  to one goroutine behind a bounded queue. Two profiles of the old code differed by 19%, so no gain is claimed.
- `storm-1000` with 20 s of load and a 30 s deadline: 74,000 datagrams a second, no machine drop, 0.3 ms of mean
  lateness, 316 s of CPU in the stations and 79 s in the runner. The largest station had 43 MB resident, of
  which at most 11 MB was private; the rest is the program's own pages, which all stations share.

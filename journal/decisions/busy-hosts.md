# A busy host is not a slow link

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

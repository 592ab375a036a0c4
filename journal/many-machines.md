# Runs on many machines

Measured on real processes. docs/benchmarks.md has the results.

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

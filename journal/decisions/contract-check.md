# Checking promise 2 and execution

## Problem

On the first release, a local storm with no loss left 242 of 546 admitted decisions without GO, and `gonogo check`
printed PASS. The rule applied only if every YES had been *accepted*. So a station could escape it by proposing late,
by never proposing, or by voting NO for load, which are the very failures that the promise is about.

## The rule now

The burden is reversed. Every admitted decision without loss must be GO, unless the history shows an excuse that is a
controller's choice or an injected fault. The new checker was run on the first release's engine (with `sync_time` added
to the simulator), beside the released program. The GO counts of the two runs are equal in each row.

| Scenario, no loss | Admitted | All YES and not GO | Old checker | New checker |
|---|---|---|---|---|
| 400 stations, 60 ms of jitter | 174 | 17 | 17 | 17 |
| 2,000 stations, 90% of a storm in 2% of them | 546 | 242 | 0 | 242 |
| 64 stations, 300 a second for one second | 213 | 79 | 56 | 79 |
| 800 stations, 1,200 a second | 12,784 | 2,338 | 6 | 2,338 |
| 160 stations, a tenth with 100 ms syncs | 111 | 43 | no such key | 43, and 50 `late_result` |
| 80 stations at 19.2 kbit/s | 20 | 10 | 0 | 10 |
| 40 stations on a 128 kbit/s tower | 17 | 5 | 3 | 5 |
| 2 stations, 300 a second | 3,024 | 2,636 | 7 | 2,636 |
| 100 stations on fibre, steady | 203 | 41 | 28 | 41 |

The project's own test of a loss-free surge had passed for the same reason, and failed at once under the new rule.

## Choices

- **A vote window shorter than `vote_time`** is not a violation while the votes still fit, because the contract is about
  outcomes. It is a failure waiting for a slower controller, though: 11,420 of the 12,784 decisions above had one. So it is
  a report key, and the `field` family has controllers that use all of their time.
- **Earlier faults** first excused everything after them, then everything for 30 s, and now nothing: see [fault-scope.md](fault-scope.md).
- **A late refusal** cannot be held to "no member saw it", nor to zero latency. It is held to "no member has GO", and to
  one exchange with the route. A fixed limit of 1 s would be impossible on links where one hop takes longer.
- **A controller outage** is treated as a pause of the member: events and calls wait in both. That needed no new state in the checker.
- **Version 1 histories** keep their rules. Their requests stated no `vote_time`, and their stations had no confirmation to get wrong.

## Found on the way

- Taking answers from the engine's output moved the `voted` entry after the datagram that carries the vote. The adversary
  that crashes a voter then fired too late, and found 0 splits in two-phase commit. Answers are now handled first.
- The same change made a broken engine lose its whole record, not just a level, and answer `recovering` for ever after it
  had reported GO. The checker passed that. It is now `outcome_lost`.

## The ceiling

The ideal protocol's GO rate could be averaged over the threshold or use the real run's draw. With the mean, a lucky run
exceeds its own ceiling, and the gap carries the noise of the draws. So the real threshold is used wherever one exists.

## Syncs for each station and second

Dividing by the whole simulated time, tail included, gives 17.9 for the first release on `everyday`. Dividing by the load's
duration gives 25.4, which is the steady rate: the tail's syncs belong to the load's last decisions. Counting only the syncs
inside the load's duration would reward a protocol for starting its levels late. The report uses 25.4.

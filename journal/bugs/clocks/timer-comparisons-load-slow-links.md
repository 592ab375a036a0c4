# Timer comparisons loaded slow and overloaded links

**Symptom.** Without any pause, simulated `extreme` seed 771177 sent 620 kB for each decision, and `degraded` seed 774004 had 32.6% GO, against 38.3% in a build that never compares.

**Causes.** Counting the calls by their reason showed three.

1. The last check before an execution needs an acknowledgement of the last 2 s, and the probe for it left 0.5 s earlier. With a round trip of 1.5 s, 168 of 344 executions took their relay for silent.
   All results are late on such links, so each of those members then compared itself with its whole tower and one member of every other.
2. A request was repeated after 0.6 s, on a path with a round trip of over 4 s. Three of four requests were copies, and each got a reply.
3. In an overload, results are overdue and relays drop the requests. A member then asked more remote members, local ones and other stations at 0.5, 1, 2 and 4 s. About 800 questioned executions made 17,000 calls.

**Fix.** A link with a round trip over 0.5 s gets an earlier probe, and its replies and results get that much longer. The other probes stay, so the samples are as recent as before.
On such a link the network holds a retransmission until the reply is due. After an execution with no sign of a pause and no cut from the relay, the choice of peers widens 8 times slower.
A sign of a pause keeps the whole earlier schedule, and so do the retransmissions of critical calls and of those before an execution.

| Simulated, one run each | Before | Fixes 1 and 2 | All three | No comparisons |
|---|---|---|---|---|
| `extreme` 771177, kB for each decision | 620 | 114 | | |
| The same with two wired relays | 196 | 141 | | |
| `degraded` 774004, GO | 32.6% | 29.9% | 35.3% | 38.3% |
| Its requests of timers, copies included | 26,000 | 19,000 | 6,500 | 0 |
| A storm of 320 stations with wired relays, kB for each decision | 31.9 | | 32.1 | 30.9 |
| Its GO | 84.45% | | 84.41% | 84.75% |

The `degraded` fleet is far past its capacity, and the spread of its GO rate between runs is unknown: fewer requests gave a lower rate in the second column. The count of requests is the safer figure.

**Wrong guess.** Fades were expected to make comparisons a large share of a storm. They are 3% of its bytes, and recovery sends three times as many requests.
The fixes gain nothing there: it has 10,600 requests of timers against 8,900, and the added ones are copies.

**What failed.** At first retransmissions were held on every link, and `TestTowerWithManyDecisionsThatResumesInTimeExecutesAll` then had 37 absent executions at 10% loss. That was chance: exempting the calls after
a pause changed nothing, and on 40 other seeds 14 runs had absent executions with the hold and 18 without. So that test passed for its seed only. The cause was [a truncated comparison](truncated-comparison-misses-orders.md).
The hold now applies only where it had a measured gain, which leaves that run as it was. The `degraded` and storm figures of the table are from the first version. The final one, with other changes to the planner in between, gave 32.4% GO in `degraded`, so no gain in GO is shown there.

**Not built.** An extra probe whenever the first is unanswered needs no round trip. On every radio link it would have replaced the probe at 1 s, and so hidden a later cut.

**Cost.** In a tower that is paused and cut off, with no sample that shows the pause, a local member is asked 3.5 s later, which delays the alarm by as much. On a slow link, a relay that fails in the last
seconds before an execution is noticed only after it. No reply could have arrived before it there.

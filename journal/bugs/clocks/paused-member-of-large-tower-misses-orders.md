# A paused member of a large tower misses orders although it resumed in time

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). That closed what this entry leaves open. Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's test of 3cbff53 on real processes. dbb088a executes them all.

**Symptom.** A tower of 21 stations resumed 0.5 s before 16 orders of one member. It missed 10 to 13, with an alarm, while their other members switched.

**Cause.** In [the queue of age requests](late-switch-after-pause-of-busy-tower.md), a station of so large a tower has two urgent turns. Its other decisions wait 1 s for their first request, and the window ends first.
The queue stays, because without it a busy tower switches late.

**Failed attempt.** A station with at most 24 live decisions sent all first requests at once, within the budgets. The member then executed all 16 on real processes. But in a simulated tower of 30, with 24 decisions
of 29 of its stations, 2 of 696 executions were late where none had been, and with 12 decisions 18 were missed where none had been.

**Fix.** The first turns stay as few. Once another tower has proven the pause within 0.75 s of a request, the station has up to 30 turns for 2 s: 60 divided by that decision's members in its own tower.
By then every station has sent its first requests, and this one executes nothing late for lack of an answer.

Simulated, two seeds a row, with a resume 0.5 s before the orders. After the fix, no execution was over 2.8 s after `execute_at`.

| Tower of | Orders | Missed before | After | With 10% loss, before | After |
|---|---|---|---|---|---|
| 21 | 16 pairs at one station | 19 of 32 | 0 | 22 | 2 |
| 21 | 32 pairs at one station | 41 of 64 | 0 | 50 | 6 |
| 21 | 16 pairs at each of 4 stations | 80 of 128 | 0 | 93 | 18 |
| 30 | 12 pairs at each of 29 stations | 450 of 696 | 319 | 521 | 548 |
| 30 | 24 orders of 29 stations | 1,045 of 1,392 | 1,017 | 1,122 | 1,108 |

With a round trip of 1.2 s between the members, the two that an order needs do not fit, and 27 of 32 are missed where 26 were.

**Rejected.** More turns after any quick answer, whatever the group: the orders of 29 stations then queued, and up to 24 executions were 2.4 to 3 s after `execute_at`.
Passing a lag to orders that lack its sender: their other members could not learn it from that sender, and would switch apart.

**Cost.** More urgent requests for 2 s after a proven pause.

**Test.** `TestPausedMemberOfALargeTowerExecutesAllOrders`.

**Still open.** The rows above that miss orders are a limit of the queue, and no proof excludes a better one. With 140 ms more on each hop, 15 of that test's 16 orders are missed at the paused member
(`TestKnownIssuePausedLargeTowerMissesOrdersOnASlowPath`). Both attempts at more turns made executions late, which is worse than an alarm without a switch.

# A paused member of a large tower misses orders although it resumed in time (open)

**Found by.** An independent model's test of 3cbff53 on real processes. dbb088a executes them all.

**Symptom.** A tower of 21 stations resumed 0.5 s before 16 orders of one member. It missed 10 to 13, with an alarm, while their other members switched.

**Cause.** In [the queue of age requests](bug-late-switch-after-pause-of-busy-tower.md), a station of so large a tower has two urgent turns. Its other decisions wait 1 s for their first request, and the window ends first.
The queue stays, because without it a busy tower switches late.

**Failed attempt.** A station with at most 24 live decisions sent all first requests at once, within the budgets. The member then executed all 16 on real processes. But in a simulated tower of 30, with 24 decisions
of 29 of its stations, 2 of 696 executions were late where none had been, and with 12 decisions 18 were missed where none had been.

**Left to try.** Share the turns by the tower's open decisions, which its relay knows, and not by its stations.

**Test.** `TestKnownIssuePausedMemberOfALargeTowerMissesAFewOrders`.

# Delay that varies smoothly passes for a queue

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** The delay of one tower's links swung between 0 and 100 ms every 4.2 s, with no queue and no loss. After 35 s of that, 1 and 4 of 10 admitted decisions with the shortest deadline ended NO-GO,
as did 5 or 6 of the 200 requests of the load. With the shape test and `congestionMemory` taken out of `mayBeJitter`, none did in two runs.

**Cause.** `queueShape` takes two smooth measurements, or three rising ones, for a queue. So the relay lowers its capacity below what its guaranteed plans rely on.
Later swings count as responses to the lower rate, and each decrease renews `congestionMemory`. A constant delay gets a decrease too: in the simulator a step of 20 ms cost 3 to 10 of about 245 decisions, and 0 or 1 without those two rules.

**Fix to try.** Require that the delay follows the relay's own rate before a second decrease, and undo the first if the delay returns to the baseline while the rate is unchanged.
Taking the shape test out brings back `infeasible` for a tower whose queue does not overflow.

**Test.** `TestKnownIssueSmoothJitterPassesForAQueue`.

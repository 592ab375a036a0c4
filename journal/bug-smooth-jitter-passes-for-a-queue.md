# Delay that varies smoothly passes for a queue

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** The delay of one tower's links swung between 0 and 100 ms every 4.2 s, with no queue and no loss. After 35 s of that, 1 and 4 of 10 admitted decisions with the shortest deadline ended NO-GO,
as did 5 or 6 of the 200 requests of the load. With the shape test and `congestionMemory` taken out of `mayBeJitter`, none did in two runs.

**Cause.** `queueShape` takes two smooth measurements, or three rising ones, for a queue. So the relay lowers its capacity below what its guaranteed plans rely on.
Later swings count as responses to the lower rate, and each decrease renews `congestionMemory`. A constant delay gets a decrease too: in the simulator a step of 20 ms cost 3 to 10 of about 245 decisions, and 0 or 1 without those two rules.

**Fix.** The shape counts only once the excess of the round trips has been above 0.45 s for a second, and has varied in that time. Plans allow for a shorter queue as a delay, and a constant delay gets no decrease.

Simulated NO-GO of 40 decisions for each of 25, 50, 100 and 200 ms a crossing, and the mean GO rate on six seeds of a tower that really falls to 120 or 150 kbit/s:

| The shape counts | Swing of 4.2 s | Swing of 1.6 s | Swing of 16 s | GO rate |
|---|---|---|---|---|
| Always (before) | 3, 29, 25, 29 | 0, 0, 11, 20 | 22, 17, 8, 22 | 37%, 52% |
| Never | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 9, 5 | 31%, 42% |
| After 4 s of any excess | 0, 4, 0, 0 | 0, 0, 0, 0 | 18, 14, 13, 11 | 33%, 49% |
| After 2 s above 0.3 s | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 16, 11 | 40%, 49% |
| After 1 s above 0.45 s (chosen) | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 9, 12 | 39%, 56% |

**What remains.** This is a threshold: with self-clocked levels, the onset of a delay and that of a queue give the same round trips. The NO-GO that remain when the shape never counts have [another cause](bug-slow-swing-of-delay-is-not-planned.md).

**Cost.** A real queue that does not overflow is noticed at least a second later, and not at all below 0.45 s.

**Tests.** `TestSmoothJitterIsNoCongestion`, and the two constant delays in `TestGuaranteeKeepsTheCapacityUntilAQueueOverflowsOrGrows`.

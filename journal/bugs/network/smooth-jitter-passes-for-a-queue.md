# Delay that varies smoothly passes for a queue

Fixed: [ordinary cellular delay](../../decisions/cellular-delay.md) has the design that replaced this.

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** The delay of one tower's links swung between 0 and 100 ms every 4.2 s, with no queue and no loss. After 35 s of that, 1 and 4 of 10 admitted decisions with the shortest deadline ended NO-GO,
as did 5 or 6 of the 200 requests of the load. With the shape test and `congestionMemory` taken out of `mayBeJitter`, none did in two runs.

**Cause.** `queueShape` takes two smooth measurements, or three rising ones, for a queue. So the relay lowers its capacity below what its guaranteed plans rely on.
Later swings count as responses to the lower rate, and each decrease renews `congestionMemory`. A constant delay gets a decrease too: in the simulator a step of 20 ms cost 3 to 10 of about 245 decisions, and 0 or 1 without those two rules.

**Failed attempt (72aee0b, undone).** The shape counted only once the excess of the round trips had been above 0.45 s for a second, and had varied in that time.

Simulated NO-GO of 40 decisions for each of 25, 50, 100 and 200 ms a crossing, and the mean GO rate on six seeds of a tower that really falls to 120 or 150 kbit/s:

| The shape counts | Swing of 4.2 s | Swing of 1.6 s | Swing of 16 s | GO rate |
|---|---|---|---|---|
| Always | 3, 29, 25, 29 | 0, 0, 11, 20 | 22, 17, 8, 22 | 37%, 52% |
| Never | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 9, 5 | 31%, 42% |
| After 4 s of any excess | 0, 4, 0, 0 | 0, 0, 0, 0 | 18, 14, 13, 11 | 33%, 49% |
| After 2 s above 0.3 s | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 16, 11 | 40%, 49% |
| After 1 s above 0.45 s | 0, 4, 0, 0 | 0, 0, 0, 0 | 13, 16, 9, 12 | 39%, 56% |

On real processes an independent model then found that a tower which falls to 200 kbit/s has a shorter queue than that. Of 200 requests 34 to 160 were GO and 3 to 127 `infeasible`, against 170 to 179 and none.
Waiting for any excess did no better: 5 to 8 were `infeasible` with 1.5 s, which left most of the swing's NO-GO, and 30 to 117 with 3 s. With self-clocked levels, the onset of a delay and that of a queue give the same round trips.

**Kept.** Seed 38 of `TestJitterThatKeepsOrderIsNoCongestion` failed once an unrelated change had moved its samples: a measurement that spanned the onset of jitter (57 ms) and three after it (220, 257 and 287 ms) passed for a rise.
A measurement whose round trips differ by over half of their excess no longer starts one. A real queue may be noticed one measurement later.

**Fix to try.** Keep the prompt first decrease, and undo it if the delay does not follow the relay's own rate. Requiring only that the delay varies spares a constant delay, and gave no `infeasible` and 144 to 165 GO in three real runs.

**Test.** `TestKnownIssueSmoothJitterPassesForAQueue`.

**The onset of jitter, again.** About 1 simulated run in 200 with 120 ms of jitter still lost admitted decisions. In the one that was traced, a first measurement of 71 ms passed the test above, and the delay
reached 301 ms in three rising ones. A rise now counts only if no single measurement has over two thirds of it. That run passes, and so do 200 other seeds, of which one had failed (`TestOnlyAGradualRiseIsAQueue`).
The burst test had not undone the false decrease in 35 s, which was not traced.

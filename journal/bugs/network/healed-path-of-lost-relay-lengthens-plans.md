# A healed path stays in the plans while one of its relays is down

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** A path between two other towers was 300 ms slow, and healed as one of their relays died. After 100 s the shortest deadline across it was still 8.3 s in place of 5.5 s, and requests with 7.5 s were `infeasible`.
On the virtual clock it was still too long after 20 minutes.

**Cause.** `listPathEnds` kept the last report of an unreachable relay without a time limit, and takes the highest delay that either end has reported.

**Fix.** The [deputy's report](no-go-on-slow-path-while-relay-is-down.md) supersedes that of its lost relay. If the deputy is down too, the last report still stands, since nothing measures that tower.

**Cost.** The relay's idle traffic, at the deputy.

**Test.** `TestHealedPathOfALostRelayLeavesThePlans`.

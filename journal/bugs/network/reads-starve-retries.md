# Reads of actions made retries `busy`

**Found by.** An independent model's test of the [admission of calls](../../decisions/call-admission.md), on real processes. No release has the bug.

**Symptom.** 15 stations with field relays on 256 kbit/s links opened four decisions and one retry a second. Beside three reads of `/action` a second, 12 of 40 retries reached GO and the rest were `busy`. At 5ae720cf 34 did.

**Cause.** A read's round is urgent and needs no slot. A relay refuses retries once half of its urgent burst is gone, so the reads always came first.

**Fix.** A read that finds no room for a retry gives its node's reads the normal priority for 15 s.

Simulated with 20 stations. Each cell has the admitted retries of 40, and the reads that failed.

| Reads a second | 5ae720cf | Before | Normal only during the signal | **For 15 s** | Always normal |
|---|---|---|---|---|---|
| 2 | 38, 4 | 34, 0 | 36, 0 | 37, 0 | 40, 0 |
| 3 | 37, 4 | 22, 0 | 32, 0 | 35, 0 | 40, 0 |
| 5 | 31, 21 | 6, 0 | 24, 6 | 32, 6 | 40, 16 |

**Rejected.** With the normal priority always, one read of a large group on narrow links would exceed its budget in an idle fleet.

**Cost.** Under such a load some reads fail, though fewer than at 5ae720cf.

**Tests.** `TestReadsOfActionsLeaveRoomForRetries`.

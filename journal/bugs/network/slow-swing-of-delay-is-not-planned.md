# Plans do not cover a delay that swings slowly

Fixed: [ordinary cellular delay](../../decisions/cellular-delay.md) has the design that replaced this.

**Found by.** The simulated matrix for [smooth jitter](smooth-jitter-passes-for-a-queue.md). 74edac2 has it too.

**Symptom.** A busy tower's delay swings between 0 and 25 to 200 ms every 16 s, with no loss. Of 40 decisions with the shortest deadline, 8 to 22 end NO-GO.

**Cause.** From reading: a busy link has no undisturbed samples, so its estimate covers only its last eight round trips. A plan from a trough lacks the next peak. Most of these NO-GO remain if the shape of the delay never lowers the capacity.

**Attempt.** Plans kept a link's peak once its delay had returned within 20 s, until twice that gap had passed without it. Beside the threshold for smooth jitter, swings of up to 100 ms every 4, 8 and 16 s had no NO-GO
in 360 decisions, and 12 `degraded` fleets kept their GO rate. That threshold was undone, and without it the swing passes for a queue and the NO-GO return, so this went too. It needs a fix for smooth jitter first.

**Test.** `TestKnownIssueSlowSwingOfDelayIsNotPlanned`.

## A sawtooth of a minute

Simulated: 8 stations whose delay rises by 100 ms a crossing in 60 s and then falls at once, and 20 decisions with the shortest deadline and K = R in each period. The fall looked like the end of a fault, so the peak was forgotten.

| NO-GO of about 60, three seeds | First period | Second | Later |
|---|---|---|---|
| Before | 37 | 35 | 34 to 37 |
| A peak that returns within 2 minutes counts, in place of 40 s | 37 | 35 | 0 |
| A peak that rose for over 15 s counts for three times that (kept) | 37 | 0 | 0 |

The second row would also keep the plans long after every repeated fault. The kept rule does that only after a slow ramp, for at most 2 minutes. The first rise stays open: no measurement says where it will end.
`TestPlansCoverASlowSawtoothAfterItsFirstPeriod`, `TestKnownIssueDelayThatRisesAboveEveryEarlierOneGivesNoGo`.

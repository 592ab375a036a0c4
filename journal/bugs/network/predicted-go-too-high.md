# predicted_go ignored another tower's loss, or was below min_go

Found by an independent model's test of f96d07f.

**Cause.** Pooling dropped a lossy cell as an outlier, even at its own relay. A fixed plan moved `commit_at` late after `min_go` had been checked.

**Fix.** A lossier cell is an anomaly, for plans and for the copies on links to it. `commit_at` moves earlier until the plan reaches `min_go`.

**Tests.** `TestPlansCoverTheLossOfAnotherCell`, `TestFixedPlanReachesMinGoInFades`.

**Open.** The prediction is still too high in the first seconds after loss rises, and early in fades of seconds (`TestKnownIssuePredictionIsTooHighEarlyInLongFades`).
[Earlier attempts](../../decisions/prediction-feedback.md) reduced both. Decisions that already run when the loss rises cannot be predicted.

**A failed attempt.** Every long silence counted as a fade at once, without the agreement of four relays, which is the most that a relay can conclude and would take dead members for fades.
Two of the test's five seeds were still far off: 52% and 61% GO at a predicted 99.7%. At that loss a link starts a fade once in 200 s, so a relay has seen about one when the load begins.

## Fleets with fewer than four relays

Found while tracing the open case. Such a fleet never counted fades above 2.5 s, so its prediction stayed too high for as long as they lasted.

**Fix.** A relay that sees shorter fades also counts the long ones once three silences have ended in its cell within some minutes: one after the other, at different members, and without a restart.
A dead member, a rolling restart, one outage of many members and one flapping member do not qualify.

| 24 simulated stations, 5% loss in fades of 5 s, 7 minutes | Predicted | Observed | Median deadline |
|---|---|---|---|
| Before, seed 1 | 99.6% | 83.5% | 18 s |
| After, seeds 1 to 3 | 99.1% to 99.2% | 96.7%, 90.7%, 95.1% | 64 s, 45 s, 83 s |

**Cost.** Those longer deadlines, and refusals where a given deadline is too short for the fades.

**Test.** `TestAdmittedGoRateFloors`, `TestOnlySeparateSilencesOfRunningMembersRecur`.

**Why the start stays open.** Until its first long fade ends, a relay receives the same datagrams as if that member had died and the links were perfect. Groups without the member then reach GO always in one
run and far less often in the other, so no single prediction is true in both. That takes 10 to 20 s in a large fleet, and a minute or two for the three fades of a small one. Fewer than three would
shorten it, but would also take ordinary outages for fades.

An independent model's simulation of other small fleets still had more failures over 15 minutes than the prediction allows, in 8 of 9 runs.

## A failed attempt: the silences of several cells

A trace of 80 stations showed that the rule of four relays took 30 to 50 s or more, since each of the four had to see a short fade. In this attempt relays told each other when a long silence last ended.
Three that ended apart, at a rate of about one for each cell and minute, counted as fades in all of them.

| 80 simulated stations, 5% loss in fades of 5 s, 24 seeds | GO of those opened in each 10 s | Predicted; observed | Far off | Mean wait |
|---|---|---|---|---|
| Before | 40, 53, 66, 72, 74, 86, 90, 91, 94, 93% | 99.4%; 81.3% | 18 | 53 s |
| Pooled silences | 46, 69, 87, 93, 93, 96, 96, 95, 97, 95% | 99.3%; 90.7% | 7 | 70 s |
| And fades weighted by their length | 46, 69, 87, 95, 95, 98, 95, 96, 98, 97% | 99.2%; 91.7% | 5 | 81 s |

**Why it was dropped.** Another model found a `degraded` fleet, with 39% loss and towers at 265 kbit/s behind a queue of 1.9 s, that fell from 15.1% GO to 1.5%. Idle bytes in fades of 2 s also rose by 5% to 45%.
The silences of a long queue probably passed for fades. A second attempt should count none while a cell is congested.

The first 20 s would have stayed open anyway. A prior that allows for unseen fades was not built: it would have to state about 90% after every start, which is false for most fleets and would refuse their tight requests.

When independent loss rose from 20% to 60%, only the requests of the first second were predicted too high: 31% of them reached GO, 93% in the next second and all after that (4 seeds). That is unchanged.

# predicted_go ignored another tower's loss, or was below min_go

Found by an independent model's test of f96d07f.

**Cause.** Pooling dropped a lossy cell as an outlier, even at its own relay. A fixed plan moved `commit_at` late after `min_go` had been checked.

**Fix.** A lossier cell is an anomaly, for plans and for the copies on links to it. `commit_at` moves earlier until the plan reaches `min_go`.

**Tests.** `TestPlansCoverTheLossOfAnotherCell`, `TestFixedPlanReachesMinGoInFades`.

**Open.** The prediction is still too high in the first seconds after loss rises, and early in fades of seconds (`TestKnownIssuePredictionIsTooHighEarlyInLongFades`).
[Earlier attempts](prediction-feedback.md) reduced both. Decisions that already run when the loss rises cannot be predicted.

**A failed attempt.** Every long silence counted as a fade at once, without the agreement of four relays, which is the most that a relay can conclude and would take dead members for fades.
Two of the test's five seeds were still far off: 52% and 61% GO at a predicted 99.7%. At that loss a link starts a fade once in 200 s, so a relay has seen about one when the load begins.

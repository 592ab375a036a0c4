# predicted_go ignored another tower's loss, or was below min_go

Found by an independent model's test of f96d07f.

**Cause.** Pooling dropped a lossy cell as an outlier, even at its own relay. A fixed plan moved `commit_at` late after `min_go` had been checked.

**Fix.** A lossier cell is an anomaly, for plans and for the copies on links to it. `commit_at` moves earlier until the plan reaches `min_go`.

**Tests.** `TestPlansCoverTheLossOfAnotherCell`, `TestFixedPlanReachesMinGoInFades`.

**Open.** The prediction is still too high in the first seconds after loss rises, and early in fades of seconds (`TestKnownIssuePredictionIsTooHighEarlyInLongFades`).
[Earlier attempts](prediction-feedback.md) reduced both; there was no new one. Decisions that already run when the loss rises cannot be predicted.

# A plan with `cancel_time` was admitted below `min_go`

**Found by.** An independent model's test of dbb088a.

**Symptom.** At 40% loss, requests with a fixed time, a `cancel_time` of 5 s and a `min_go` of 0.99 were admitted at their shortest deadline with a `predicted_go` of 0.86 to 0.98. The response shows that true value.

**Cause.** The test of feasibility starts the levels one hop before `cancel_time`. The plan starts them after `commit_at`, which it cannot move before `cancel_time`, and its prediction is not tested again.

**Fix to try.** Use the plan's own start in the test of feasibility.

**Test.** `TestKnownIssueCancelTimeAdmitsAPlanBelowMinGo`.

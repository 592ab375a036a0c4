# A plan with `cancel_time` was admitted below `min_go`

**Found by.** An independent model's test of dbb088a.

**Symptom.** At 40% loss, requests with a fixed time, a `cancel_time` of 5 s and a `min_go` of 0.99 were admitted at their shortest deadline with a `predicted_go` of 0.86 to 0.98. The response showed that true value.
A random test found the same with a free deadline (0.50 for a `min_go` of 0.99).

**Cause.** The test of feasibility started the levels one hop before `cancel_time`. The plan starts them after `commit_at`, which it cannot move before `cancel_time`, and its prediction was not tested again.

**Fix.** Both take their start from `predictStartWith`, the test of feasibility with the earliest `commit_at` that the request allows.

**Cost.** Under loss, the shortest deadline of such a request is longer by the extra time of the first level and one hop.

**Tests.** `TestShortestPlanWithCancelTimeMeetsMinGo`, and `TestPlansAtTheLimitOfFeasibilityMeetMinGo`, in which 6 of 60 seeds failed before and none of 1,500 after.

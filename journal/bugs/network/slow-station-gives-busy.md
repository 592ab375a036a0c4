# A steadily slow station gave `busy` on an idle fleet

Found by an independent model's reading of the planner, and reproduced there.

**Symptom.** A deadline that is too short for a member's slow link or disk was refused as `busy`. A caller would repeat it for ever, and got no `nearest` plan.

**Cause.** The planner asks whether an idle fleet would have a plan, and left every slow station out of that fleet.

**Fix.** The idle fleet keeps the anomalies of cells that are neither queueing nor short of capacity. The opening call's wait uses the same rule.

**Cost.** A request during a short delay spike is `infeasible`, although the same request fits a few seconds later.

**Test.** `TestSlowMemberIsBusyOnlyIfAQueueMayExplainIt`.

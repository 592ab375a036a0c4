# A centre kept `executed` for a member that had become `missed`

**Found by.** An independent model's check of recorded load on ea77f21: 196 of 54,138 member states, in runs with paused machines.

**Symptom.** `member_states` said `executed`, while the member and the decision's own `missed_by` said `missed`.

**Cause.** The centre's merge ranked `executed` above `missed`. A member moves only the other way, when it learns of a pause.

**Fix.** `missed` ranks highest, as in a station's merge. Both reports together show that `execute` was handed over. It has no cost.

**Test.** `TestLateExecutionReplacesExecutedInEitherOrder`.

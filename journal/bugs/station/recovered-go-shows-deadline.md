# A recovered GO showed the deadline as `execute_at`

**Found by.** An independent model's test of f96d07f.

**Cause.** A repeated key fetched the spec without K, and a member's request then proved GO.

**Fix.** With earliest execution, a record without K takes no state that lacks it. The station's own request fetches both.

**Cost.** Up to one round trip more in `recovering`. **Test.** `TestRecoveredGoAlwaysShowsItsTimeOfExecution`.

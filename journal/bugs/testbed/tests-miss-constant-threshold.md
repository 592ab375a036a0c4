# The tests passed with a constant threshold, and without the veto of a short settle period

**Found by.** An independent model's test of f96d07f.

**Symptom.** Either change would break the split bound, and no test failed.

**Cause.** Every test of the threshold supplied its own random source, and all test fleets had one `max_clock_error`.

**Fix.** Two tests.

**Cost.** None in the product.

**Test.** `TestThresholdVariesBetweenDecisions`, `TestMemberVetoesASettlePeriodBelowTwiceItsClockError`.

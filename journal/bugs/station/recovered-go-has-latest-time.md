# A GO that was recovered from a centre's spec showed the latest time of execution

**Found by.** An independent model's load test with repeated disk losses in a pair, as a lead. The path below was reproduced on the virtual clock.

**Symptom.** With earliest execution, a `go` that was restored after a disk loss had another `execute_at` than before: the deadline.

**Cause.** The centre held only the NO-GO of a member that never got the first cutoff. It answered first, with a cutoff that it derived from a lead of zero. The station keeps the first cutoff that it learns, and a member proved GO later.

**Fix.** A centre that knows no lead, no GO and no outcome of the station sends neither threshold nor cutoff, so the station asks a member for both. A station with a centre's spec takes a member's cutoff only with the spec that converts it.

**Cost.** If no member holds such a decision either, its restored record lacks the threshold.

**Test.** `TestGoThatTheCentreLacksIsRestoredWithItsTimeOfExecution`.

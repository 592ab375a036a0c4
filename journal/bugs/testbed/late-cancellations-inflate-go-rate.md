# Late cancellations raised `go_rate` from 77% to 89%

**Found by.** An independent model's test of f96d07f.

**Symptom.** The rate rose with the share of cancelling calls.

**Cause.** A late call succeeds after NO-GO and fails after GO, and only a successful one took its decision out of the rate.

**Fix.** Only a call that precedes the first NO-GO does.

**Attempts and alternatives.** Leaving out every decision with a cancelling call also removes the bias. It hid those that were cancelled too late, whose GO two tests check.

**Cost.** None. No shipped scenario cancels, and of the families only `execution`, which has no published rate.

**Test.** `TestOnlyACancellationThatEndsTheDecisionLeavesTheGoRate`.

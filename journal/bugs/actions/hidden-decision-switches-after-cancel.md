# A hidden first decision switched after its repeat was cancelled or vetoed

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. The initiator was cut off just after it opened. The repeat after exit code 12 opened a second decision,
which ended with exit code 3. The first then reached the members and switched.

**Cause.** A member tested only whether another attempt might switch, not whether a caller had been told that the key was over.

**Fix.** `FindBlockingAttempt` withholds the yes once a decision of the key has closed or was cancelled. In the other order, `settleRepeats` reports the
NO-GO as a duplicate. GO needs every yes, so the answer of one member holds without the others. Refusing to open while a member is silent was
rejected, because it would stop every order that names a dead station.

**Cost.** If the hidden decision times out before it meets the repeat, neither switches, and the operator must retry.

**Tests.** `TestHiddenDecisionNeverSwitchesAfterItsRepeatHasEnded`, `TestRandomOperatorsAndFaults`.

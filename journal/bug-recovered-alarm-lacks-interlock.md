# After a disk replacement, a device under an open alarm was operated

**Found by.** An independent model's test of ea77f21.

**Symptom.** Both directories were lost. The station recovered a failed decision, and the controller accepted the next action on its device.

**Cause.** The controller listed the decisions once, before the station had recovered them.

**Fix.** `state.json` has the time of the rebuild, and the earlier decisions that it accounted for. The first event of any other unsettled one takes its interlocks.

**Cost.** Two optional keys in `state.json`. An alarm that `release` had freed before the loss needs that file again. A device that another decision has taken meanwhile only gets an `ALARM` line.

**Test.** `TestDecisionThatIsRecoveredAfterTheRebuildGetsItsInterlockOnce`.

**Alternatives.** Waiting for the station's recovery has no end that the controller can see. Taking the interlock at every alarm would let a repeated event undo `release`.

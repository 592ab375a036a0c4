# After a disk replacement, a device under an open alarm was operated

**Found by.** An independent model's test of ea77f21.

**Symptom.** Both directories were lost. The station recovered a failed decision, and the controller accepted the next action on its device.

**Cause.** The controller listed the decisions once, before the station had recovered them.

**Fix.** `state.json` has the time of the rebuild, and the earlier decisions that it accounted for. The first event of any other unsettled one takes its interlocks.

**Cost.** Two optional keys in `state.json`. An alarm that `release` had freed before the loss needs that file again. A device that another decision has taken meanwhile only gets an `ALARM` line.

**Test.** `TestDecisionThatIsRecoveredAfterTheRebuildGetsItsInterlockOnce`.

**Alternatives.** Waiting for the station's recovery has no end that the controller can see. Taking the interlock at every alarm would let a repeated event undo `release`.

## An alarm that had been released

**Symptom.** At dbb088a, on real processes: an alarm, `release`, a completed reversal, and the loss of both directories. The alarm took its interlocks again, and the next action was vetoed.

**Cause.** The rebuild takes a later GO on a device as proof of a release, but the station recovers both decisions after the rebuild, in any order.

**Fix.** A proposal that meets such an interlock looks for a GO on one of its devices that was voted on before the loss and executed after it. A release with no later GO has left no trace, so the refusal then stays until the next `release`.

**Test.** `TestRecoveredAlarmIsReleasedOnlyByAGoThatFollowedItBeforeTheLoss`.

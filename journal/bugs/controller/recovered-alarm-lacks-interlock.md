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

## A later decision's position was reported as the result

**Symptom.** On real processes, found by an independent model: a member missed its execution, an operator resolved the incident, and a new decision closed the breaker. The member then lost both directories.
Its controller read the closed breaker and reported `switched` for the first decision, so the centre showed it as `completed`, with a false `conflicting_resolution`. It happened in 5 of 12 runs, and in each run with a paused centre.

**Cause.** A read-back is a decision's result only while that decision has held the interlock throughout. The members restore a record without its resolution, which only a centre delivers.

**Fix.** The controller reports no result for a decision that it adopted and that the station has recovered from the group. A member that switched just before it lost both directories now leaves an alarm for the operator.
Passing resolutions on with recovered records would not cover a `release`.

**Test.** `TestPositionIsNoResultOfADecisionWhoseRecordsWereBothLost`.

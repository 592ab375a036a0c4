# A SCADA repeat switched an action that had just been cancelled

**Found by.** An independent model's [check of the equipment path](../../decisions/equipment-check.md), on real processes at b329a390.

**Symptom.** An operator cancelled a master's decision at a member or at the other centre. The master repeated its command within 0.1 s of the
cancellation's success, a new decision opened, and every breaker got its command.

**Cause.** The refusal for 30 s read `cancelled_by` from the centre's reports. A cancellation succeeds once a quorum has saved it, and the reports follow later.

**Fix.** Within 30 s of a NO-GO, a command first asks a quorum for the action's cancellations. With no quorum it is refused.

**Alternatives.** Reading the reason `cancelled` would have covered both observed cases, but not a cancellation that follows a veto. The cancellation's own
time would also cover one that comes long after the NO-GO, but that time is by another node's clock, and no rule depends on it.

**A `refused` decision.** A load once saw a command switch after the cancellation of one. At first the manual excluded that, since its master had a negative confirmation, and since covering it
adds a round to each command in an overload. But the operator had been told that the action was cancelled. My first fix checked only the newest
decision and the newest attempt, to save rounds. An independent model then cancelled the older of two NO-GO decisions, and the command switched. Each NO-GO of the last 30 s is now checked.

**Cost.** For each such NO-GO, one round for the select and one for the execute, four at a time.

**Tests.** `TestCommandIsRefusedAfterACancellationThatNoReportHasYet`, `TestCommandIsRefusedAfterTheCancellationOfARefusedDecision`, `TestCommandIsRefusedAfterTheCancellationOfAnEarlierNoGo`.

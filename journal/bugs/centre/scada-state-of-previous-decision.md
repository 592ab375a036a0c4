# A failed SCADA command left the state "every member has switched"

**Found by.** An independent model's [check of the equipment path](../../decisions/equipment-check.md), on real processes at b329a390.

**Symptom.** The member that was asked to open the decision lost its disk before it answered. After 40 s the master got a negative termination,
and the state point of "open tie" was a valid 3 while the tie was closed.

**Cause.** The centre had no new decision, so the point kept the state of the action's previous one.

**Fix.** The point is invalid from that termination until the centre has a decision from the command's time or later.

**Alternatives.** State 6 would say that commands are refused until a resolution, and there is no decision to resolve.

**Cost.** If the request opened nothing, the point stays invalid until the action's next decision or the centre's restart.

**Test.** `TestStatePointIsInvalidAfterACommandWhoseDecisionIsUnknown`.

**A gap in the fix.** An independent model's review found, on the virtual clock, that the point stayed a valid 3 if the master's connection ended within those 40 s,
since the wait ended with it. The wait of a command that has sent a request now outlasts the connection. Marking the point as soon as the request times out would also cover
the 40 s, but would invalidate it for most slow answers. `TestStatePointIsInvalidAfterAnUnknownDecisionOfAClosedConnection`.

## A command was refused after its reverse

**Symptom.** With `max_skew`, an action completed, its reverse was opened at once and completed, and the action's command was then refused for 30 s as a repeat.

**Cause.** Only an action that was opened after the execution counts as a reversal. The centre's `execute_at` is the latest time, up to 2 s after an early switch.

**Fix.** The first member's result counts, if that is earlier. A first fix took the last result, and failed on real processes: `completed` reaches a centre before every member's time does.

**Test.** `TestReverseActionRightAfterAnEarlySwitchPermitsTheCommand`, `TestReverseActionCountsBeforeEveryMemberHasReportedItsResultTime`.

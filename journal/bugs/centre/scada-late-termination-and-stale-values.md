# A SCADA termination came late, and a master kept wrong values

**Found by.** An independent model's test of 5ae720cf: the first row on real processes, and the others as leads from reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The termination came after the documented deadline plus 15 s | It waited for the centre's alarm and a further read, or 40 s for an unanswered opening | The wait has that limit of its own | `TestTerminationComesWithinTheDeadlinePlus15Seconds` |
| After STOPDT during a large update, a point that returned to its old value was not sent again | The sent values were noted only after the whole update | They are noted for each frame | `TestStopDuringAnUpdateLeavesNoOldValue` |
| A report that contradicted a resolution left the state 7, and commands passed | Any resolution gave 7 | An open alarm after it gives 5 | `TestAlarmAfterAResolutionIsAnIncidentAgain` |
| A decision had the action's text in lower case | The member looked the version up by the request's text | It normalizes that itself. A member of 0.5.0 still gets lower case | `TestCommandOpensTheTextOfTheFile` |

**Cost.** The decision of an unanswered opening is sought for a shorter time before the negative termination: 14.7 s if the action has no `deadline`. The state point is invalid from then until it is found.

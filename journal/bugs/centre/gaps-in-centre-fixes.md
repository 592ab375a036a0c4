# Gaps in the fixes to the centre and its page

Found by an independent model's test of those fixes, on real processes; the last two rows by its reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `resolve --failed` overrode a `switched` that arrived just before, with no alarm | Every stored report counted as seen | That is `conflicting_resolution`, and the command warns | `TestManualFailedOverAReportOfSwitchedAlarmsAtBothCentres` |
| A centre stayed ready on a hung file system | The check of the directory held the write lock, untimed | It is timed like a write | `TestStalledCheckOfTheDirectoryIsAFault` |
| Alarms that f96d07f left out stayed hidden after the upgrade | Only a changed summary got new alarms | The background migration derives them again, and keeps acknowledgements | `TestMigrationRaisesTheAlarmsThatFormat2LeftOut` |
| One damaged block blanked the page | A failed list failed the whole refresh | Each list shows its own error. A damaged alarm makes the centre not ready | `TestPageShowsAlarmsWhileADamagedTableFailsItsLists` |
| A retyped action switched twice with no warning | The page compared texts exactly | It ignores case and spacing | `TestPageRecognisesARetypedAction` |
| The page could not resolve an abstained member as not switched | It took the abstention for a position, and the centre does not | It asks for the position | `TestPageResolvesAnAbstainedMemberAsNotSwitched` |
| A restored centre lacked the decisions of a backward time step | The position is a creation time | A disk that has lost reports gets everything again | `TestRestoredCentreGetsTheDecisionsOfABackwardTimeStep` |
| A resolved decision could stay `pending` | The resolution ended its timer | It is `unconfirmed` | `TestResolvedDecisionAwaitsNoResult` |
| A centre's status counted no conflicting alarm | It had only the stations' counts | `open_alarms.conflicting` | `TestStatusCountsAConflictingResult` |

Costs, not measured: a deliberate override of `switched` needs an acknowledgement at each centre, and a restore causes the traffic of a disk replacement.

The decisions of a backward time step that a station had not delivered before its restart have [their own entry](centre-misses-decision-of-time-step.md).

# Open alarms were not counted, and their ends not replayed

**Found by.** The documents admitted the first and the last. An independent model's test of f96d07f found the others.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Above 1,024 open alarms the oldest were not counted | Eviction finished the record | It stays unfinished, and only its alarms stay in memory, up to 20,000 more | `TestAlarmsBeyondTheEntryLimitStayCounted`, which replaces the test of the eviction |
| A late alarm closed an hour after a restart | Its lifetime counted from the execution | The record has the alarm's time | `TestLateAlarmKeepsItsLifetimeAcrossRestart` |
| A passing step of 100 days closed `unconfirmed` | Expiry read only the wall clock | It needs the running time too | `TestStepBeyondRetentionLeavesUnconfirmedOpen` |
| `reconciled` and a late `completed` were not replayed | A view did not show that they had been late | It has `WasUncertain` and `WasUnconfirmed` | `TestReplayHasEventsThatEndAnAlarmLate` |

The tests of the count and the replay fail with their fixes removed. The replay's test sets `WasUncertain` itself, so `TestUncertainGroupResolves` and `TestUncertainResultIsAlwaysFollowedByReconciled`
check that a station sets it. `TestReplayHasCompletedThatPrecedesConfirmTimeout` covers a late `completed` with no alarm before it.

That `missed` skips a member that knows `failed` was already fixed: `TestMissedReachesMemberThatHasTheFailedResult`.

**Cost.** A larger log while over 1,024 alarms are open. Not measured.

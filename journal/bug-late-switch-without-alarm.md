# A restart lost the alarm of a late switch

**Found by.** An independent model's test of f96d07f.

**Symptom.** A paused machine switched 6 s late and restarted. The group showed `completed` with no alarm.

**Cause.** Doubt was saved only once no peer had answered, and a relay that shared the pause counted as a peer.

**Fix.** Every execution is in doubt until evidence removes it. A GO with no saved execution implies the doubt, so `execute` waits for no write. The evidence is
unbroken clock samples and a remote member's result, or a remote station's age. A relay also reports a peer's wall clock that gained across that peer's restart. After a reboot the doubt becomes `time_unverified`.

**What a later independent model broke.**

- A process that restarted inside its apparent window bounded the earlier execution by its corrected timers. It now uses the saved ones (`TestRandomRestartInsideApparentWindowKeepsAlarm`).
- Members of two towers on one paused host verified each other. A verdict is now final only once every member has been heard (`TestRandomPauseOfSeveralTowersKeepsAlarm`).
  That state is in memory only. On disk it would raise an alarm at every reboot while any member is down.
  So a restart of the paused stations before they hear that member still loses the alarm (`TestKnownIssueRestartForgetsUnheardMembers`). This is open, not impossible: the unheard member has the true time.
  Asking it again after a restart was not tried. The disk does not say who was heard, so that could raise `time_unverified` for any unconfirmed decision.

**What remains.** Each pair of runs looks the same to every member:

- A pause before the execution, or none, and then a reboot before any exchange. Both raise `time_unverified`.
- The same two runs with a lost disk. Neither raises an alarm, since every recovered execution would.
- A member that is paused and then cut off, or only cut off. It executes in both.
- A fleet that is paused as a whole, or not at all.

**Cost.** One more write for each execution. Simulated, seeds 1 to 3, before and after all the changes to restarts:

| Scenario | Syncs a station and second | Bytes per decision | GO rate |
|---|---|---|---|
| `small` | 1% to 3% more | Within 0.6% | 1 and 1 |
| `mixed-faults` | 1% to 5% more | 1% fewer to 12% more | 0.336 and 0.333 |

**Tests.** `TestRandomRestartAfterLateExecutionKeepsAlarm` (42 of 100 seeds failed before), `TestRebootAfterDrainRaisesNoTimeAlarm`.

# A restart lost the alarm of a late switch

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's test of f96d07f.

**Symptom.** A paused machine switched 6 s late and restarted. The group showed `completed` with no alarm.

**Cause.** Doubt was saved only once no peer had answered, and a relay that shared the pause counted as a peer.

**Fix.** Every execution is in doubt until evidence removes it. A GO with no saved execution implies the doubt, so `execute` waits for no write. The evidence is
unbroken clock samples and a remote member's result, or a remote station's age. A relay also reports a peer's wall clock that gained across that peer's restart. After a reboot the doubt becomes `time_unverified`.

**What a later independent model broke.**

- A process that restarted inside its apparent window bounded the earlier execution by its corrected timers. It now uses the saved ones (`TestRandomRestartInsideApparentWindowKeepsAlarm`).
- Members of two towers on one paused host verified each other. A verdict is now final only once every member has been heard (`TestRandomPauseOfSeveralTowersKeepsAlarm`).
- That state was in memory only, and needed a relay's report. A restart of the paused stations, or of their relays, lost the alarm. A result that arrives late, or after such a restart,
  now puts its member in `Record.UnheardMembers`, in the same write. The record stays unfinished until each has given the decision's age, and an age that puts the execution after the window raises `time_unverified`
  (`TestRandomRestartAfterPauseOfSeveralTowersKeepsAlarm`, 39 of 140 runs failed before).
  The first attempt passed those answers to the ordinary check, which turned a pause long after the execution into an alarm (`TestRandomLateResultAfterTimelyExecutionRaisesNoTimeAlarm`, 21 of 140).
  Asking after every slow result was rejected: slow equipment would then cost messages in the square of the group.

**What remains.** Each pair of runs looks the same to every member:

- A pause before the execution, or none, and then a reboot before any exchange. Both raise `time_unverified`.
- The same two runs with a lost disk. Neither raises an alarm, since every recovered execution would.
- The stations that verified an execution shared a pause while one member was cut off, or only that member was cut off. Then they reboot, and their clocks are set. Disks and messages are the same, and
  neither run raises a time alarm: it would otherwise follow every reboot while any member is down. The same holds if the cut-off member reboots, or never returns. The group is `unconfirmed` until it does.
- A pause that they shared came before the execution or after it, and a restart and that member's result follow. Both raise `time_unverified`.
- A member that is paused and then cut off, or only cut off. It executes in both.
- A fleet that is paused as a whole, or not at all.

**Cost.** A late result costs each member that has executed one exchange and one write. One more write for each execution. Simulated, seeds 1 to 3, before and after all the changes to restarts:

| Scenario | Syncs a station and second | Bytes per decision | GO rate |
|---|---|---|---|
| `small` | 1% to 3% more | Within 0.6% | 1 and 1 |
| `mixed-faults` | 1% to 5% more | 1% fewer to 12% more | 0.336 and 0.333 |

**Tests.** `TestRandomRestartAfterLateExecutionKeepsAlarm` (42 of 100 seeds failed before), `TestRebootAfterDrainRaisesNoTimeAlarm`.

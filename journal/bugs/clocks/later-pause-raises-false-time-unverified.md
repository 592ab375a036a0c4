# A later pause raised `time_unverified` for a completed decision

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). That closed what this entry leaves open. Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's test of b63c589 on real processes. 74edac2 raises nothing in these runs.

**Symptom.** All members switched on time, and all raised `time_unverified` after one of these:

1. A station was drained during a cut of 4.5 s, exited with 0, was paused and restarted.
2. A member crashed 0.5 s after `execute`, and restarted after a pause of another tower, 20 s after `completed`.
3. A tower was cut off for 6.5 s over an order of 14 members, and paused 12 s after the cut. With 60 orders, 59 had an alarm.

**Cause.** The [comparison of timers after a cut or a restart](second-cut-hides-late-switch.md) cannot date a pause that a member shared with its relay, so it must end soon.
The drain did not wait for it. A restarted process forgot which results had been timely. After a tower's cut, every member asked every member across it, two in a round, which took tens of seconds.

**Fix.**

1. A drain waits until `Record.UnheardMembers` is empty on disk, up to the confirmation timeout.
2. A member whose result arrived inside the window is not told that its timers are behind. After a restart, those are the saved results outside `Record.UnheardMembers`.
3. An answer whose timers are provably at most 1 s behind covers its sender's tower and the asker's. That sender either had contact with its tower, which shows a pause there, or was isolated.
   An isolated member asks all members of its own tower. Requests after a reported pause or a restart still go to everybody.

**Failed attempts.** Dividing the late members among those with a timely result saved nothing, since a cut holds back the own tower's results too. Dividing them among the tower's members left 15 of 40 simulated orders with an alarm,
against 19. Covering towers only by the answers before the verification left 1 to 10: a member that a slow answer had verified still asked seven.

**Cost.** A drain can take up to the confirmation timeout if a member falls silent after its result. A late member goes unreported if a running member of its tower covers it, was isolated, and fails before it has asked.

**Tests.** `TestDrainWaitsForTheAnswersOfUnheardMembers`, `TestRestartWithSavedResultsIgnoresALaterPauseOfAnotherTower`, `TestPauseAfterACutOfManyOrdersRaisesNoTimeAlarm`.

**Still open.** A pause with the relay before the comparison still raises the alarm (`TestKnownIssuePauseBeforeACutOffMemberComparesRaisesAFalseAlarm`). The member sees the same in two runs: it executes, gets the cut-off
member's result without a clock sample, and later learns that its timers are behind. In one the pause preceded the execution, so the alarm must stay. Its relay may hold a sample that dates the pause, but passing that on needs a new message.

With 60 simulated orders, a member's own check is still unanswered 12 s after the cut, with or without the comparison, and the pause raises the [false `missed` of a tower](../../decisions/undetectable-faults.md#clocks).

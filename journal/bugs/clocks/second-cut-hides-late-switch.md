# A second cut of the only running member hid a late switch

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** A model's run of the random clock tests, in the simulator.

**Symptom.** All machines but one member's were paused for 4 s, and switched that much late. That member was cut off, had contact for under a second, and was cut off again. Nobody raised an alarm in 35 of 600 runs.

**Cause.** The late members took its result as a sign that a relay had compared its clock, and finished the decision. But a result also travels directly, or through a relay that has no earlier sample.
Later the running member saw their timers behind its own, and did nothing: a check judged only the own execution. A dead relay of the running member had the same effect.

**Fix.** A late execution always gives a late result by the timers of a member that kept running.

- A member whose check went unanswered for 1 s, or was contradicted, puts every member whose result came after the window into `Record.UnheardMembers`.
- Requests to those accept timers that may lack a pause, which a station keeps for an hour. They only bound the age from below.
- If the answer is behind, the asker says so until that is echoed. The other member then asks back, also for a finished decision, and raises `time_unverified` by the usual rule.

The two flags of a request are bits that earlier versions decode and ignore.

**Two leads from reading, in the same code.**

- A restart before the verification lost the report of a pause, and with it the requests to the members that had not agreed. A restarted process now asks all (`TestRestartBeforeVerificationAsksEveryMember`).
- Once the membership was gone, every pause that the process had ever proven was subtracted from the answer's age, so an earlier pause hid a late execution. Only pauses that began after the execution count now
  (`TestRandomEarlierPauseHidesNoLateExecution`).

**Failed attempts.** Asking all members after every such cut took 75,733 bytes a decision under fades, against 74,653. Asking only those with a late result takes 74,653.
A wall clock's answer to an older request could end the new ones, in 6 of 840 runs. Only answers to those requests count now.

**Rejected.** Asking after every late result: slow equipment would cost messages in the square of the group. An alarm by the running member: it cannot tell a pause after the other's execution.

**Several running members.** Two that were cut off from their relays verified each other directly, so neither counted as cut off, and 1 of 280 runs was silent. A direct answer from 1 s before the execution on
now counts too (`TestRandomSecondCutOfSeveralRunningMembersKeepsAlarm`, seed 185). Counting every silent relay added requests under fades, and the GO rate of one `TestAdmittedGoRateFloors` case fell to 0.89, below its 0.92.

**Cost.** Exchanges on both sides of a cut, [since reduced](later-pause-raises-false-time-unverified.md), and one with every member after a restart. A pause together with the relay after a timely execution can raise `time_unverified`
while a cut-off member has yet to ask. If all late members restart before that, [nothing dates the pause](../../decisions/undetectable-faults.md#clocks).

**Tests.** `TestRandomSecondCutAfterPauseOfAllButOneMemberKeepsAlarm` (48 of 840 runs failed before, and none of 2,800 after), `TestRandomPauseOfAllButAMemberWithADeadRelayKeepsAlarm`,
`TestRandomSecondCutWithoutEarlierPauseRaisesNoTimeAlarm`.

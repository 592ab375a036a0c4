# A timely execution became `missed`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A cut and a clean restart raised `missed` for a member that had switched on time. Later independent model tests got the same from slow links, and from a pause 6 s after the execution.

**Cause.** A restart turned every unverified execution into a late one. Answers with a round trip above 1 s never verified one. A pause was applied to executions that had already been verified.

**Fix.** The record holds the monotonic time of the handover, so a process of the same boot resumes the check. A slow answer counts if the largest lag that it allows is
harmless. A verdict is final after 1 s. What cannot be verified is the new alarm `time_unverified`, which claims no more than that.
Withholding the result until the time is verified was not built: it would delay every `completed`.

**What remains.** A member executes and is then paused before its next exchange, or is paused and then executes. Its clocks and its messages are the same in both runs, so both raise `missed`.

**Cost.** See [the lost alarm](../clocks/late-switch-without-alarm.md).

**Tests.** `TestRandomRestartAfterTimelyExecutionRaisesNoTimeAlarm` (41 of 100 seeds failed before), `TestPauseAfterVerifiedExecutionRaisesNoTimeAlarm`.

**Pauses long after the execution.** An independent model's test of ea77f21, with frequent pauses under load, found a timely member in 1,187 of 3,831 answers with `missed_by`, once 51 s after the execution.
Any pause before the end of the check counted as one before the execution, and an outage makes that check long. A pause that follows a clock sample from after the execution now gives `time_unverified`
(`TestRandomPauseLongAfterUnverifiedExecutionIsNotMissed`, 140 of 140 runs failed before). The share of those answers that this removes was not measured.
If the relay shares the pause, the alarm is still `missed` (`TestTowerPauseAfterUnverifiedExecutionRaisesAlarm`). The relay cannot date that pause either. Take a tower that is cut off from before
the execution until a minute after it. In one run all its machines are paused for 5 s before the execution, and in the other 30 s after it. Its stations read the same clocks and get the same
messages in both, and the first sample after the outage shows the same 5 s. The same holds for one machine between two samples, so no station can prove that an execution was late.
Both runs must therefore raise the same alarm. `time_unverified` for both would end `missed` for every late switch, which the release f96d07f promises and its programs listen for. That was not built.

**A related lead.** In f96d07f, `missed_by` once named only the members that were on time. That run was not traced. This bug and the lost alarm would together give it.
`TestRandomRestartAfterPauseOfSeveralTowersKeepsAlarm` checks that the timely member is never named.

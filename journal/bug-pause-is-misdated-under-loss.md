# Two rare wrong verdicts on a pause under loss (open)

**Found by.** A model's run of the random clock tests with new seeds, in the simulator only. Each failed once in 560 to 1,400 runs of its test, and dbb088a has both.

**A late switch with no alarm.** All machines but one member's were paused for 4 s, and that member was cut off. After the relay's report each late member asked for the decision's age.
The first remote answer came from a member that had shared the pause, and ended the check. No answer came from the member that had kept running, and its result had arrived, so it no longer counted as unheard.
Not attempted, for lack of time: after a reported pause, keep asking until every member has answered. `TestKnownIssuePauseOfAllButOneMemberRaisesNoAlarm`.

**A false `missed`.** One member was paused long after a timely execution that its cut-off tower could not verify. The clock samples dated the start of the pause 15 s before the execution, probably by a peer whose last sample was that old.
Not attempted: date it by the latest sample, of any peer, that rules out an earlier pause. `TestKnownIssueOldClockSampleDatesAPauseBeforeTheExecution`.

Both tests repeat one seed, so a change to the traffic can make them pass without a fix. `-first-clock-seed` and `-clock-seeds` find another.

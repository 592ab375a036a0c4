# Two rare wrong verdicts on a pause under loss

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** A model's run of the random clock tests with new seeds, in the simulator only. Each failed once in 560 to 1,400 runs of its test, and dbb088a has both.

## A late switch with no alarm

**Symptom.** All machines but one member's were paused for 4 s, and that member was cut off. The others switched 4 s late, and nobody raised an alarm.

**Cause.** After the relay's report each late member asked for the decision's age. The first remote answer came from a member that had shared the pause, and ended the check.
The request to the member that had kept running was lost, and its result had arrived, so it no longer counted as unheard.

**Fix.** After a reported pause, every member with a result that has not agreed with the timers goes into `Record.UnheardMembers`, as after a restart of the relay. The reconciler asks each
until it answers, also across a restart of the process. `execute` waits for none of this, and a run with no report of a pause sends nothing more.

**Cost.** A decision that was open during a relay's pause takes one more request and answer between each of its members at that relay and each other member, two requests a round, within the control budgets.

**Test.** `TestPauseOfAllButOneMemberRaisesAlarm`, the original seed.

A [second cut](second-cut-hides-late-switch.md) of the running member needed a further fix.

## A false `missed`

**Symptom.** One member was paused 30 s after a timely execution that its cut-off tower could not verify, and got `missed` in place of `time_unverified`.

**Cause.** The first peer to show the pause had last been sampled 15 s before the execution, and the oldest such sample dated the pause. Another peer showed it too, against a sample from 29 s after the execution.

**Fix.** The latest sample of a peer that itself shows the pause dates it, whichever peer proves it first, and `missed` waits 1 s for those peers.
The latest sample of any peer would not do: a peer that shared the pause rules nothing out.

**Cost.** `missed` can come 1 s later. If no recently sampled peer answers in that second, the verdict is still `missed`, since those peers may have shared an earlier pause.

**Tests.** `TestPauseIsDatedByTheLatestSampleOfAPeerThatShowsIt` sets the samples directly. `TestOldClockSampleDoesNotDateAPauseBeforeTheExecution` is the original seed.

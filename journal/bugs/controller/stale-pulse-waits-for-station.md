# A pulse stayed set until the station had recovered its decision

**Found by.** A known issue of 5ae720cf.

**Symptom.** After the loss of both disks the output stayed set, for good if the decision never returned.

**Cause.** Only a known GO permitted a write.

**Fix.** After every start the controller reads each pulsed output once a held command can no longer arrive, and earlier if a rehearsal has seen it set. It resets one that outlasts its pulse, with an alarm. One that it cannot read gets the alarm. A vote waits for the reset, and is no without it.

**Attempts and alternatives.** A no at the first sight, with a reset after 7 s, refused the first votes at two mock devices of that kind.

**Cost.** This is a write [without a GO](write-without-go.md). A device that shows its position at the command's address gets one write of 0 and an alarm at each start. An output with no pulse is not covered, since its value is the device's normal state.

**Test.** `TestPulseOfAnEarlierProcessEndsWhateverTheStationKnows`, `TestStalePulseGetsANoUntilItIsEndedWithAnAlarm`, `TestVoteWaitsForTheEndOfAPulseAtAnOutputThatShowsThePosition`, `TestPulseThatEndsByItselfGetsNoWriteAndAnUnreadableOutputAnAlarm`.

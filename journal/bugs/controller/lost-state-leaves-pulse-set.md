# A pulse stayed set after the loss of `state.json`

The controller now also [reads its outputs](stale-pulse-waits-for-station.md) after every start.

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** The restarted controller reported `switched` with the coil set.

**Cause.** The rebuilt state had no operation, so the read-back assumed that no command had been sent.

**Fix.** An executed decision with no result is rebuilt as an interrupted operation.

**Cost.** None known.

**Test.** `TestLostStateIsRebuiltFromTheStation`.

## The station had lost its disk too

**Found by.** An independent model's [check of the equipment path](../../decisions/equipment-check.md), on real processes at b329a390.

**Symptom.** Both directories were lost during a pulse. The coil stayed set through the alarm and its resolution, until the next command at that coil or the end of the run.

**Cause.** The station recovered the decision after the rebuild. That took its interlock, and started no operation.

**Fix.** The first event of a recovered GO from before the rebuild, with no result of this member, ends the pulses of its commands.

**Alternatives.** An interrupted operation needs the interlock, which an older recovered incident held in one of the observed cases. Writing 0 to every
pulsed output after a rebuild would be a [write without GO](write-without-go.md).

**Not covered.** A decision that the station does not recover, or recovers as resolved before the controller starts, and a command with no pulse at a stuck device. The manual says to check the outputs.

**Test.** `TestPulseOfADecisionThatIsRecoveredAfterTheRebuildIsEnded`.

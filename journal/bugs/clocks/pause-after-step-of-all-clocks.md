# A pause after a step of all clocks switched late, or not at all

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** A model's random test of the fix for [a busy tower](late-switch-after-pause-of-busy-tower.md), in the simulator. dbb088a has it too.

**Symptom.** All wall clocks stepped while a decision was open, and one member's machine was paused later. After a step back it executed late with no alarm. After a step forward it missed its window, although it had resumed 9 s before.

**Cause.** Timers move by the lesser of what the monotonic and the wall clocks prove. After a step back the wall clocks show too little, and the rest of the pause stayed. After a step forward they show too much, and `execute` waited for good for the rest to be proven.

**Fix.** If the two differ, the member asks the other members for the decision's age. Their timers follow no step, so an answer corrects the rest or ends the wait.

**Cost.** One age check for each open decision, only after such a pause.

**Test.** `TestRandomPauseAfterAStepOfAllClocksIsCorrectedOrRaisesAlarm` (88 of 140 runs failed before).

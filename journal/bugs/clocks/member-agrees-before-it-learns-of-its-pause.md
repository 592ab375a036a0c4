# A group switched apart because a member agreed before it learned of its pause

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's test of 74edac2 on real processes. dbb088a has it too.

**Symptom.** Two towers were paused for 5 s, and resumed 14.5 s before an order. One member, a relay, learned of its pause 1.5 s after the others. It switched on time and they 5 s late, with `missed`, although all links were up.

**Cause.** The others asked it at once, and it agreed with their late timers. That ended their checks. A clock sample then moved its timers, and it told only its own cell.

**Fix.** After a reported pause, timers that are behind the own ones are no agreement. The member says so to their holder, which asks it for the age and follows, and it repeats that until they agree.
A member that a clock sample corrects after it has given the age does the same without a report. Neither depends on K.

**Cost.** Two more exchanges with each member that is behind, within the control budgets. A member of an earlier version ignores the notice, as before.

**Test.** `TestRandomMemberThatLearnsOfItsPauseLateCorrectsTheOthers` (216 of 420 runs failed before).

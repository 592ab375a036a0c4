# Timers that were corrected after a verification hid a late switch

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's random test of 80854c1 in the simulator. On real processes 6 of 6 runs were silent if the paused members included the deputy. 74edac2 has it too.

**Symptom.** A group is within one tower. Two members are cut off from the relay and paused together for 4 s, and switch that much late. In 33 of 128 simulated runs with cuts of 5 to 13 s nobody raised an alarm, against 70 at 74edac2.

**Cause.** The two verify each other during the cut. At its end a clock sample proves the pause, and `removeLag` corrects their timers but leaves the verification. If that precedes the comparison with the members that kept running, all timers agree.

**Fix.** `removeLag` withdraws a verification that is not final, unless a later clock sample dates the pause after the execution. None of the 128 runs is silent.

**Failed attempt.** Without that exception, a pause 4.5 to 10.5 s after a timely execution raised a false `time_unverified` while another member was cut off.

**Cost.** A pause that no sample dates raises an alarm if another member is still unheard, also after a timely execution.

**Test.** `TestLateMembersThatVerifiedEachOtherRaiseAnAlarm`.

# Timers that were corrected after a verification hid a late switch

**Found by.** An independent model's random test of 80854c1 in the simulator. 74edac2 has it too, and showed it on real processes.

**Symptom.** A group is within one tower. Two members are cut off from the relay and paused together for 4 s, and switch that much late. In 33 of 128 simulated runs with cuts of 5 to 13 s nobody raised an alarm, against 70 at 74edac2.

**Cause.** The two verify each other during the cut. At its end a clock sample proves the pause, and `removeLag` corrects their timers but leaves the verification. If that precedes the comparison with the members that kept running, all timers agree.

**Fix to try.** Withdraw a verification that is not final when `removeLag` finds a lag.

**Test.** `TestKnownIssueLateMembersThatVerifiedEachOtherRaiseNoAlarm`.

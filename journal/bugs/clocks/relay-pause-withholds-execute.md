# Pauses of a relay kept healthy members from executing

**Found by.** An independent model's test of ea77f21, on real processes.

**Symptom.** With a relay that was paused twice, `execute` came 1.84 s late. Under load, 6 of 2,365 members with GO and no fault got none.

**Cause.** Each report of a pause restarted the wait for the decision's age, and one pause is reported in several increments.

**Fix.** The wait ends 1 s into the window. Only the station's own restart, or a proven pause of its own machine, starts it later.

**Cost.** A member that shared a later pause of its relay waits less for the answer that would stop a late switch. The alarm still follows.

**Test.** `TestRandomRepeatedRelayPausesHoldExecuteForOneSecond` (101 of 140 runs failed before).

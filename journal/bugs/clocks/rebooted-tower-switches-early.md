# A rebooted tower switched early

**Found by.** An independent model's test of f96d07f.

**Symptom.** A tower that rebooted with fast clocks switched 1 to 5 s early, mostly with no alarm.

**Cause.** Its own relay confirmed the clock. An answer without an age ended the check, and an error below the tolerance plus a round trip passed.

**Fix.** A rebooted member executes only by an age from a station that kept its time. Each answer bounds the creation time, and the window shrinks until neither end can be more than
`max_clock_error` outside the sender's. A member's timers can correct the clock. Another station's wall clock can only confirm it.

**Wrong guess.** A station first judged by its own wall clock whether it had run since before the decision. Two that rebooted 45 s slow then vouched for each other. Now a rebooted member never
vouches, the creation must precede the asker's start, and a station of the same tower needs a margin of 5 minutes.

**What remains.** Towers A and B reboot in turn, with one slow clock that dates the decision between their starts. B sees the same as if the clocks were right and A had started before the decision.

**Cost.** A tower that reboots while cut off does not execute, even with right clocks. Nor does a fleet that reboots as a whole. Both raise `unconfirmed`.

**Tests.** `TestRandomRebootWithWrongClocksNeverExecutesOutsideWindow` (37 of 100 seeds failed before), `TestRandomRebootOfWholeGroupExecutesByOtherStationsTime`.
`TestMembersThatRebootedTogetherCannotConfirmEachOther` replaces a test that expected the wrong execution and an alarm after it.

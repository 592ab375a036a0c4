# A paused group switches apart although one member has the right time

The mechanism has been replaced by [one comparison for each peer](../../decisions/pause-verification.md). Tests that are gone are scripts of `TestClockScripts`.

**Found by.** An independent model's test of 557d403 on real processes. dbb088a has it too.

**Symptom.** A tower was paused for 5 s and resumed 9 s before an order of its relay and 7 other stations. They switched 5 s apart, with no cut, no loss and no alarm.
So did an order across two paused towers with one member in a third.

**Cause.** A member asks two remote members at a time, and the first agreement ended its check, also if that member had shared the pause. The relay, or the member in the third tower, was never asked.

**Fix.** After a reported pause a member goes on asking, four members a round, until all have agreed or it executes. An answer that is ahead moves its timers as before.
`execute` does not wait for these answers, and they yield to the decisions that still need urgent requests. Whoever remains is [asked after the execution](pause-is-misdated-under-loss.md), for the alarm.

**Cost.** After a relay's pause, a request and an answer between each of its members and each other member of a decision. A group of 40 needs 10 rounds, about 9 s; with less time it can still switch apart, with an alarm.

**Tests.** `TestPausedGroupOfOneTowerFollowsItsRelay`, `TestTwoPausedTowersFollowTheOnlyMemberThatKeptRunning`.

# Checking a bay that had just died cost sound bays their commands

**Found by.** An independent model's test of ea77f21.

**Symptom.** Behind a 60 ms gateway with a 1 s timeout, a vote on the dead bay, or its check after GO, came 0.2 s before the window of four other bays. Two of them got no command.

**Cause.** The unit was not yet known to be dead, so nothing deferred the read. The checks that then waited behind the held bus seemed silent too. They were aborted and repeated, and the gateway served every copy.

**Fix.** A read for a vote or after GO is sent only if every window on the connection would keep its 1.6 s after a whole `request_timeout`. After a preempted request, the next one gets the rest of that timeout before it counts as silent.

**Cost.** On a nearly full gateway, or with a `request_timeout` near 2 s, a vote waits for the window's commands and can be late.

**Test.** `TestVoteWaitsForAWindowThatCannotAffordATimeout`, `TestWindowAffordsATimeoutOnlyWithinItsSlack`, `TestCheckBehindAHeldBusIsNotAbortedAndRepeated`.

**A failed attempt.** The first version tested the slack when the check started. The read then waited 0.5 s in the queue, and two bays lost their commands as before. The test is now made with the connection held. The checks of a pending decision are never deferred for this, since a missed cause also gives a partial switch.

# A slow connection set-up makes sound units count as silent

**Found by.** An independent model's test of ca74da5.

**Symptom.** A gateway that answers in 30 ms, and needs 100 ms to set up a connection, closed its connection once just before `execute_at`. The controller opened 14 connections in the window. Five of six ties got no command, and the other member switched. dbb088a recovered from that, but sent only three commands when the connection was dropped under a request.

**Cause.** `allowPreemption` gives a unit twice its longest recent response time plus 50 ms, connecting included, although those times come from a reused connection. The unit then counts as silent and its check is preempted. That closes the socket, so the next unit's check meets the same.

**Fix.** The first request on a connection gets twice the measured set-up time more: the time by which the last such request exceeded the median of its kind. The set-up may also become slow only after the loss. So if the first unit that seems silent is on a new connection, the next request gets the rest of that one's `request_timeout`, as behind a held bus.

**Attempts and alternatives.** Never preempting the first request on a connection also completed the six ties. But every preemption closes the connection, so each further dead unit would have had its whole timeout.

**Result.** On real processes all six ties completed, with one new connection. With set-up times of 40 to 400 ms that began only at the loss, 60 of 60 ties switched, against 42 before.

**Cost.** If the connection is lost and two units die at the same time, the second can hold the connection for one `request_timeout`. With 1 to 5 units dying just before `execute_at`, with and without a lost connection, the same ties switched as before (one run).

**Test.** `TestMeasuredConnectionSetupPreemptsNoCheck`, `TestConnectionSetupThatBecomesSlowPreemptsOnlyOneCheck`.

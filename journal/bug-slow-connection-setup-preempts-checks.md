# A slow connection set-up makes sound units count as silent

**Found by.** An independent model's test of ca74da5.

**Symptom.** A gateway that answers in 30 ms, and needs 100 ms to set up a connection, closed its connection once just before `execute_at`. The controller opened 14 connections in the window. Five of six ties got no command, and the other member switched. dbb088a recovered from that, but sent only three commands when the connection was dropped under a request.

**Cause.** `allowPreemption` gives a unit twice its longest recent response time plus 50 ms, connecting included, although those times come from a reused connection. The unit then counts as silent and its check is preempted. That closes the socket, so the next unit's check meets the same.

**Fix to try.** Do not preempt the first request on a new connection, unless its unit is already silent. In one trial run, together with the fix for [repeated reconnections](bug-lost-connection-makes-every-request-reconnect.md), all six ties completed. A unit that has just died could then hold a new connection for its whole `request_timeout`, so an allowance of the measured set-up time may be better.

**Test.** `TestKnownIssueSlowConnectionSetupPreemptsTheCheckOfASoundUnit`, which passes while the bug exists.

# One lost Modbus connection makes every request of the window reconnect

**Found by.** An independent model's test of ca74da5.

**Symptom.** A gateway that answers in 55 ms, and needs 50 ms to set up a connection, dropped its connection once at `execute_at`. The controller opened 19 connections in the window. One of six ties got no command, and the other member switched. dbb088a and the parent of 24c1f32 connect once and send all six by 1.3 s.

**Cause.** Any closed connection clears `isReusable`. Since the fix for [servers that close late](late-closing-server-stretches-pulses.md) only a background request can set it again, and those wait during a window. The plan has the times of a reused connection.

**Fix.** An urgent read may test the reuse of a connection too, if the server has kept one open and at most one reuse has failed since. A server that closes each connection never earns that.

**Cost.** If a server starts to close each connection, one more urgent read loses its turn.

**Test.** `TestUrgentRequestsShareOneConnectionAfterALostOne`.

# When a controller counts as connected

The socket is now polled [only before a claim](member-cpu.md), and not in each call of the engine.

## Problem

A member may claim a level only while it could switch. The station took an open event stream as proof, which failed in three ways:

- A frozen controller's kernel acknowledges TCP data, so after 60 s it still counted and the other members switched.
- After a pause of the station, the timer goroutine claimed level 0 before the HTTP handler had read the end of the connection. One claim
  is enough for GO when K is 1.
- For the same reason `execute` was written to a closed connection, which the kernel accepts, and recorded as `executed`.

## Proof of life

Only the chosen option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Close each stream every few seconds, and take the reconnection as proof | Covers every controller, but ends a `curl` that does not reconnect |
| A timer in the client sends a heartbeat | Passes while the event loop is deadlocked. A request that waited in a paused station's buffer looks fresh |
| The station sends a heartbeat, and the client echoes it when `Next` reads it | Chosen. The 3 s count from the sending, so a delayed answer proves nothing new |
| Opt in with a query parameter | An older station refuses unknown parameters. It ignores a header |
| Disconnect an overdue controller | One that was only busy would lose time in its window. The stream stays open and only stops counting |

The timeout is the interval of 1 s plus the execution window: a controller that reads nothing for 2 s would miss an `execute` too.
A controller that does not opt in is as unprotected as before, which is the price of keeping it working.

Idle CPU time in ms a second, on real processes: two stations on a busy, shared 32-core machine, both builds running at once, three
spans of 20 s.

| | Before | With heartbeats |
|---|---|---|
| Station | 2.00, 1.52, 1.63 | 2.35, 2.18, 2.24 |
| `gonogo events --controller` | 0.07, 0.05, 0.04 | 0.83, 0.78, 0.84 |

## Pauses

Heartbeats do not cover a pause shorter than their timeout, or a controller without them. The callback on disconnection is therefore
gone: each call of the engine reads the clock and then polls the controllers' sockets for `POLLRDHUP`. A cached result was rejected, since
it leaves pauses shorter than the cache's lifetime open.

| Real processes; the station is stopped, its controller killed, and the station resumed | Before | After |
|---|---|---|
| Across `commit_at`: pauses followed by a claim | 30 of 30 | 0 of 30 |
| The same: GO at the other member, with R = 10 | 33 of 300 | 0 of 300 |
| Across `execute_at`: recorded as `executed` | 15 of 15 | 0 of 15, all `missed` |

## Recording `executed`

Recording before the write gave `executed` for an event whose write failed. Recording only after it is wrong too: a pause in between would
give `missed`, which is final, for equipment that switched. The engine is told before and after, and a window that closes between the two
gives `unknown`, which the controller's result then settles. Writing under the engine's mutex was rejected because a write can block.

`valid_for` and `elapsed` came from two readings of the clock, so a pause between them moved their sum, the client's end of the window.
They now share one reading, and the write's deadline is the end of the window.

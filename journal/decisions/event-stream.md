# The event stream and the cost of the API

## Problem

A controller must get `execute` once, inside a 2 s window, across its own restarts and the station's. The station must
know whether anybody took it. An event log on disk would add writes to a disk that is already the storm's limit, and would
make `execute` depend on a write, which the protocol forbids.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Resuming | A ring of 1,024 events, then regeneration from stored decisions | A durable log: a write per event. Ring only: a station restart loses outcomes |
| Slow listeners | Each reads the shared ring at its own position | A channel per listener: memory grows with listeners, and overflow needs the same fallback |
| Who executes | An explicit `controller` role; the default never gets `execute` | Any listener: a dashboard hides a dead controller. An acknowledgement call: it proves more, but a lost acknowledgement raises a false `missed`, and curl clients need a second request inside the window |
| A late `execute` in the client | Returned as `execute_expired` | Dropping it: the station has recorded an execution, so nobody would know |
| Remembering executes | By age, apart from other IDs | One bounded set: a replay of thousands of outcomes evicts the execute and lets it through twice |

## Pitfalls

- Events sent during a catch-up cannot carry the ring's newest cursor: a disconnect half-way would skip the rest. They carry
  a time-only cursor, which advances with the scan so that a long replay makes progress across disconnects.
- Keepalive comments alone do not expose a peer that lost power, since writes succeed until TCP gives up. Event streams set
  `TCP_USER_TIMEOUT` to 5 s. It is not set on other connections, where it would end an export that is piped into a pager.
  This path is not covered by a test, because loopback cannot lose packets without privileges.
- The start time that `gonogo drain` watches was first kept in the server. A token reload builds a new server, which would
  have looked like the station's exit. It is now kept in the hub.
- A retry of an open that gets `busy` does not prove that the first attempt failed, so the client reports it as indeterminate.

## Cost

One real process, one core of a shared 32-core Xeon, scripted engine, loopback, three runs each.

| Work | Runs | Allocated |
|---|---|---|
| Package initialisation of huma (`GODEBUG=inittrace=1`, one run) | 0.6 ms | 178 kB |
| Building the server: 12 operations and their schemas | 1.75, 1.77, 1.76 ms | 349 kB |
| Vote handler, including authentication, huma and the test recorder | 20.3, 22.0, 21.6 µs | 3.7 kB |
| Vote with client and TCP | 101, 103, 107 µs | 12.5 kB |
| Event to `Stream.Next`, one per write | 35.2, 36.6, 33.8 µs | 2.1 kB |
| The same, 16 per write | 22.9, 24.3, 24.3 µs | 2.1 kB |

The worry was that huma's reflection would matter with 2,000 processes on one machine. It does not: start-up totals under
5 core-seconds, and the handler is a fifth of a request. A storm is about 6,750 votes and 20,000 events a second across the
fleet, which these figures put at 1.5 cores including the clients, before the cost of waking processes. Writing several
events at once saves a third of an event's cost. Hand-written handlers were not built.

## A clock that steps between GO and the deadline

The station executes by its monotonic clock, but the client compared `execute_not_after` with the wall clock. After a forward
step it dropped an execute that the station had recorded; after a backward one it would have accepted a stale one. The check cannot
simply go: an execute can wait in a socket buffer while the controller is paused.

| Option | Result |
|---|---|
| The station sends a fresh wall-clock expiry | Rejected by reasoning: wrong if only the controller's host steps |
| The client asks the station whether the window is open | Rejected: a request more for each execute, and a station killed right after sending it causes a split |
| Count from when the connection was requested | Rejected: a slow accept or a day of drift becomes a lasting error that drops good executes |
| Every message carries the station's time since the stream began | Chosen. The least delay seen, allowed to drift by 1 ms a second, dates each message on the client's monotonic clock |

A message that may have been sent before the connection was established has no earlier sample to be dated by, so it gets the
earliest possible time. If a station takes seconds to accept and then replays an execute, that errs towards `execute_expired`, which
is reported as `failed` and alarms.

## Idle connections

The limit of 2,048 refused the newest connection, which was the controller's. It now closes the connection that has been longest
without an authorized request. `http.ConnState` was not enough to find it: a connection with a half-sent body is `StateActive` for
the whole read timeout without any token. Preferring unauthenticated connections was rejected, because a controller's new connection
is one until its first request arrives.

## The acknowledgement, after all

The first table rejects an acknowledgement call. It was the wrong guess: a written `execute` proves nothing about a hung controller or
a failed breaker. The result call is that acknowledgement, moved after the switching and outside the window, where losing it
delays `completed` instead of raising a false `missed`.

## Replay beside the stream

The replay of stored decisions ran on the stream's goroutine and served live events between batches. A stalled or damaged archive
therefore blocked, or kept disconnecting, a controller that had just reconnected, while its station counted it as able to switch. The
scan now runs on its own goroutine and retries, and the stream takes its batches in the same `select` as live events.

A bounded wait for archive reads under the engine's lock (5 ms, then an error) was considered and dropped: it still holds the lock, and
a busy CPU would turn into refused proposals. The engine hands its reads to the driver instead.

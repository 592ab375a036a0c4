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

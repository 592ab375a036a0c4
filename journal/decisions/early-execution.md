# Early execution (`max_skew`)

In the storm, all members knew of level K+1 about 3 s before they executed. That time is the slack before the cutoff, the settle period and the margin for the sync. It protects
the decisions whose levels stall, and the others paid for it in wait and in exposure. Level K+1 proves GO everywhere and may already be disclosed, so waiting after it buys only simultaneity.
Simultaneity cannot be kept for free: whoever withholds the last message from one member separates it from the others. So the request says how much of it to give up.

All figures are simulated unless stated. The small storm has 400 stations, 10 towers and 60 decisions a second for 30 s.

## What it gains by itself

The planner was unchanged in these runs, so it did not yet trade slack against the skew.

| Scenario, seeds 21 to 23 | `max_skew` | GO, % | Mean wait, s | Exposure, s | Execution splits | kB |
|---|---|---|---|---|---|---|
| `storm-16s`, small | 0 | 99.72, 100, 99.83 | 10.66, 10.50, 10.67 | 3.04 | 0 | 81.8 |
| | 2 s | 99.94, 99.83, 99.94 | 8.69, 8.56, 8.73 | 1.06 | 0 | 81.7 |
| `storm-16s`, whole, seed 24 only | 0 | 98.81 | 11.0 | 3.1 | 0 | |
| | 2 s | 98.59 | 9.1 | 1.2 | 0 | 73.4 |
| `steady-faults`, 400 s | 0 | 72.8, 72.1, 68.7 | 11.7 | 4.15 | 35 of 4,796 (0.73%) | |
| | 2 s | 72.6, 72.8, 68.8 | 9.7 | 2.12 | 19 of 4,792 (0.40%) | |

In the storm the members executed 0.14 s apart at the 99th percentile, and at most 0.28 s. On real processes (40 stations, kills, pauses and outages, one seed, a busy machine)
the wait fell from 7.0 to 5.1 s, with no violation.

With 2 s and R = 10, no adversary split more than 10.7% of 1,000 decisions (8.9 to 12.8). `hold-at-cutoff` separated the members by 1.1 s, and a plain cut by the full 2 s.

## Why the limit is 2 s

A prototype, on the earlier routes, tried larger values in the small storm:

| Skew | Mean wait, s | Exposure, s |
|---|---|---|
| 0 | 10.53 | 3.29 |
| 2 s | 8.55 | 1.29 |
| 9 s | 7.63 | 0.37 |

The last second of wait costs too much. An early member must wait for the results of the late ones, so above 3 s its `unconfirmed` alarm comes over 15 s after its own switch. The run with 9 s
broke that promise once. The prototype's other ways to shorten the same span gained less: 0.45 s from a settle period of 0.3 s, which needs better clocks to keep the bound, and 0.5 s from less slack.
With wired relays, its variant without a skew needed slack of 0.35 s and a settle period of 0.2 s to wait 5.09 s, against 4.87 s with the skew. In `steady-faults` it then had 11 execution splits against 2.

## Whose window

| Option | Result |
|---|---|
| One window from T(K) less the skew to T(K) plus 2 s, as in the prototype | Simple, but a controller may then take up to 4 s, so even members that all have level K+1 can be 4 s apart |
| The window opens when the sync of level K+1 ends, and is kept in memory | A restarted process would choose another one, and repeat `execute` after the first had closed. The search finds that |
| The window opens one planned sync after the level arrives | Stable, but adds 0.1 s to every wait that the skew does not cap |
| **It opens when the level arrives, and is saved in the same write** | Chosen. It costs no further write |

With the last option alone, a stalled sync uses up the window, and a member can miss an execution that it would have made without a skew. So a sync that exceeds the planned margin moves the window
to its end, at the latest to T(K). The window only moves later, and only before it is shown, so the one on disk never ends after the one in use.

## Results overtook the level

A channel delivers only its newest value. An early member reports 50 ms after level K+1, and that result replaced the level on its way to the others, which then waited for T(K).
The prototype held results back until the level was acknowledged, in three places. Now a result carries one bit that states level K+1, so replacing the level loses nothing.

| Small storm, 2 s, seed 11 | Largest spread without the bit | With it |
|---|---|---|
| Deadline 16 s | 0.35 s | 0.25 s |
| Deadline 14 s and `min_go` 0.5, about 500 decisions with GO | 1.83 s | 0.14 s |

My first two tests of this passed without the fix. With ample slack the members' own claims of level K+1 reach the relay long before any result. The test needs a late last level, and a failed switch,
which a relay passes on at once.

## What it costs in paused machines

I expected no change. An 8 s pause of one member's machine was started every 50 ms around the execution, with the datagrams of its first second kept in the socket and the later ones lost.

| Last level | Starts that end in a late switch, without a skew | With 2 s |
|---|---|---|
| On time | 0.25 s | 0.1 s |
| Stalled until 1.2 s before T(K) | 0.25 s | 1.05 s |

A member that is paused while it waits for level K+1 finds it in the socket and executes at once. A clock sample needs a new acknowledgement, so that frame cannot show the pause.
Every such switch raised an alarm. A stall of the member's own sync of level K+1 was worse, since the sync ends during the pause and precedes every datagram. It needs no loss, and a snapshot can cause both faults.

| Option | Result |
|---|---|
| A round trip before each early execution | Not built: it adds about a level time to every wait that the skew does not cap |
| Require a clock sample from the last second | Not built: the pause does not age a sample by the member's own clock, so on a busy link it is always fresh |
| **A round trip only if over 0.5 s pass from level K to the sync of level K+1** | Chosen. The span is at most that time, and the usual level pays nothing |

| Stall until 1.2 s before T(K) | Starts that end in a late switch, without the round trip | With it |
|---|---|---|
| Another member's level K | 1.05 s | 0.25 s |
| The own level K+1 | 1.2 s | 0 |
| The same, with no datagram lost | 0.85 s | 0 |

In the small storm (seeds 31 and 32) the round trip added at most 0.02 s to the mean wait, and raised the 99th percentile of the spread from 0.12 to 0.22 s. With a deadline of 14.5 s those were 0.03 s and 0.38 s.

## Smaller choices

- The skew is in the digest of an idempotency key, and not in the action's ID: a retry with another skew is the same action.
- An interlock's approval checks the skew too. Otherwise an operator's yes would stand in for a controller that does not know the field.
- `unconfirmed` counts from T(K) at every member, so a late member causes no false alarm, and an early one has its alarm within 14 s.
- Recovery takes T(K) less the skew as the earliest switch. With T(K), a member that executes early, loses its disk and is back before T(K) reports `missed`, although it has switched.

# One scheduler for a station's bottleneck

All figures are simulated, on tuning seeds and shortened scenarios.

## Problem

In a234a0f the link, the relay and the planner each changed the send rate, and none could tell what an admitted decision would get.

## Choice

Every value states the interval that it was promised. One factor, the stretch, multiplies all intervals of a station until its byte
budget is full, and the earliest deadline goes first. Admission sets a limit on the stretch, which is the guarantee. Loss changes the
number of copies and never the rate.

## Measured choices

| Choice | Values | GO rate, storm at 16 s |
|---|---|---|
| Copies of an urgent offer | Many; some; about one | 98.4%; 99.4%; 99.9% |
| Interval that an urgent level asks for, relative to the expected one | 1; 0.7; 0.4 | 99.2%; 99.4%; 99.8% |
| Star and flood routes in a storm | Allowed if they fit; only if every decision could afford one | 94.5%; 99.4% |

The last row was 71% against 99.97% at twice the load.

## Wrong guesses

- **More copies of an offer start a decision sooner.** Offers are the largest messages, and their copies took the frames of running decisions.
- **A direct route is free if it fits now.** It takes tower capacity that no relay's ledger shares with other decisions.
- **A star or a flood can run at full speed, and a fade can be answered with repeats.** Unpaced, both overloaded towers to 55 to 75% loss.
- **The frame rate needs no upper limit.** Above 48 frames in a round trip, acknowledgements no longer covered the frames in flight on
  paths of 800 ms.

## Repeats in fades

A value repeated every fifth of a fade until it was acknowledged, and backed off once that was overdue. In `narrowband` three quarters of
all frames were repeats, while in long fades a level waited up to 60 ms after a link had returned. Before the timeout, most repeats follow a
copy that has arrived. After it the link is almost surely in a fade, and the longest fade is the one that the level waits for. So the rule
is now the reverse (c1a5ec3). On 400 stations:

| Repeats before the timeout; after it | `narrowband`, kB | `fades` at 50 s | Its large groups' level |
|---|---|---|---|
| 0.2 of a fade; backing off | 406 | 98.8% | 968 ms |
| 0.5; backing off | 292 | | |
| 0.6, times 0.5 to 1.5 as the decision is late or early; 20 ms (kept) | 237 | 99.25% | 940 ms |
| The same; 10 ms | | 98.6% | 971 ms |
| 0.3; 10 ms | | 98.7% | 969 ms |

The guess that denser repeats can only help was wrong. The likely cause is the relay's own fade, which makes all its links overdue at
once, so that their repeats fill its uplink just when it returns. Waking a link exactly at its timeout was slower too, 937 against 933 ms.

## Frames to wired relays

`wired` cost 119 kB a decision on 400 stations, against 80 in a234a0f, because every member got the slowest one's frame rate. Each row
is by itself:

| Change | kB | GO rate |
|---|---|---|
| A third of a faster member's lead is added to its interval (kept; measured at 0.3) | 85 | 100% |
| Half of it | 82 | 99.1% |
| A decision that is ahead of schedule lengthens its interval (kept) | 102 | 100% |
| Two copies for the two levels that take the area route (kept) | 115 | 100% |
| All that were kept, and votes and results wait 150 ms for a shared frame | 71 | 100% |

That wait was first part of the link's frame spacing, which also spaces probes, and so delayed a failover by up to a second.

## Outages are not loss

A link told an outage from a fade only by its own silence. One that began to send in an outage's last 2.5 s counted it as a fade, and
plans were `infeasible` for seconds. Frames sent while the whole station heard nothing now have no fate (3aff500). In one fleet with
outages, refusals fell from 24 to 3 of 2,260.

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

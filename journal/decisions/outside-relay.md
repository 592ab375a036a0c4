# Serving a delayed tower from outside

All figures are simulated, on seeds 40001 to 40032 of `degraded`, with earliest execution.

## Problem

These seeds had 60.0% GO, and release 0.2.0 has 74.4% with a fixed time. A log of every plan showed that the planner made nearly all refusals, at towers with an
added delay. A level crosses such a tower five times: four in the round trip between relay and member, and once between relays. A relay on another tower needs two.

## Options

| Design | GO | Of admitted |
|---|---|---|
| The cell's own relay (kept) | 60.0% | 84.2% |
| The nearest healthy relay, once the added delay is twice the link's own (commit "Try serving a delayed cell from the nearest other tower") | 61.6% | 83.2% |
| The same, unless the cell also lacks capacity | 60.4% | 84.2% |
| The same as the second, only in place of a refusal (31 of the seeds, on which the first row has 61.1%) | 62.0% | 83.3% |

## Why it was dropped

I expected about 5 points. Two crossings of 300 ms or more still exceed most deadlines, so only four fleets gained, by 7 to 35 points. A relay does not pace its frames
by another tower's capacity, so where the delay was a queue it made things worse: in 40003 the GO rate of the admitted fell from 53% to 24%. Under loss the
capacity estimate takes an added delay for a queue for tens of seconds, which is why the third row gains so little. The design would pay once those two are told apart reliably.

The rest of the gap is decisions that were running when the fault began. A fixed time gives them the whole deadline, and a level schedule only its slack.

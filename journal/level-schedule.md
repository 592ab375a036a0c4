# How much slack the level schedule gets

Earliest execution gives each level a cutoff. Slack in the cutoffs outlasts stalls, and every second of it adds a second of wait and of exposure.
The step and slack come from a tangent to the quantile curve of the levels' total time, solved for 99% GO. The question was the least slack.

Simulated `steady-faults`, 400 s, two seeds, 3,162 decisions:

| Least slack | GO rate | Execution splits | Mean wait | Mean exposure |
|---|---|---|---|---|
| Release 0.2.0, fixed time | 68.0% | 74 | | |
| One failover, 1.5 s | 73.0% | 36 | 11.0 s | 3.1 s |
| 1 s more (chosen, if the deadline has room) | 74.1% | 37 | 12.1 s | 4.1 s |
| 3 s more | 73.9% | 46 | 14.1 s | 6.0 s |

I expected more slack to keep buying GO. Beyond a second it only bought splits. In `tower-collapse` unlimited slack gives 69% against 65%.

The first version broke promise 2, because C(1) lacked one step and the first level, which overlaps no other, was bounded like a later one.

A mean wait of 8 s in the storm needs faster levels, not less slack: the mean threshold of 25.5 levels alone takes most of that. Nothing has been tried for it.

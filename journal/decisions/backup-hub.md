# A backup hub for late decisions

This design was deleted: see [one-route.md](one-route.md).

All figures are simulated on 400 stations at the storm's density, with 25 s of load, or 40 s in fades. One run has about 1,500 decisions,
so a GO rate near 98% is uncertain by 0.35 points.

## Problem

With a short deadline, the decisions that fail are large groups with a high threshold. A level of theirs takes 278 ms on the area route, and
940 ms in fades of 300 ms. More frames hardly help. A star saves a hop and the relays' fades, but the towers cannot carry one for every large group.

## Choice

The threshold is uniform, so most decisions end long before their last round. Time that is gained in the last levels is worth as much as any,
and only the few decisions that get there pay for it. The route's first relay starts a hub when, within the last 30% of the rounds, the
observed level time would miss the last round and the hub can only just make it up. The area route keeps running, so the hub needs few
copies and no failover. Its levels take about 210 ms, or 690 in fades (0014d80).

| GO rate, and kB a decision | Without | With |
|---|---|---|
| Storm at 14.5 s, seed 2 | 97.9%, 89 | 98.6% to 98.8%, 103 |
| Storm at 14.5 s, seed 3 | 97.9%, 88 | 98.7% to 98.9%, 100 |
| Fades of 300 ms, 50 s | 99.1%, 70 | 99.6%, 78 |
| Fades of 50 ms, 21 s | 99.5%, 91 | 99.9%, 96 |

The ranges are for a lead of 1.5 and 3 levels; 2 is used.

## The budget matters most

| Hubs may take | Storm at 14.5 s, seed 1 |
|---|---|
| Nothing | 98.1% |
| What the relay's tower share has to spare | 98.9% |
| Twice that | 96.6% |
| Twice that, from the last 45% of the rounds | 92.1% |

These limits were added after the first version had done harm, and the first table precedes them.

| Limit | Why |
|---|---|
| Three quarters of the spare rate, and none while offers take 15% of the relay's link (224c654) | In overload most decisions are just on time. Hubs cost 19% more bytes, and lowered GO among admitted from 99.99% to 99.7% |
| None for levels over 1.2 times their planned time (7563b60) | Each decision through a slowed tower started one from another tower. In one fleet GO among unaffected was 98.15%, against 99.6% to 99.8% without hubs. One run with this limit gave 99.7%, which was chance: later ones gave 97.6% to 99.0% |
| None while another relay of the route has a stretch of 3 (not kept) | 97.2% to 98.9% in that fleet |
| Only for a plan that predicts less than 99.5% (kept) | 99.95% in that fleet. A comfortable plan is late only after a fault |

Where 40% of the spare capacity suffices, a hub may start in the last 40% of the rounds, and the test for lateness allows a standard
deviation of the remaining time. That took seed 3 of the fades from 99.4% to 99.6%. With everything, seed 3 of the storm at 14.5 s has 98.7%.
On 2,000 stations, `fades` at 50 s has 99.35% with 60 s of load, and had 99.08% over its whole length before these two changes.

Those windows and the last three limits were later replaced: see the third round in [failover.md](failover.md).

## Wrong guesses

- **A hub costs three copies of each value.** In fades a value repeats until it is acknowledged, nine times with fades of 50 ms. The
  towers overflowed, and the GO rate fell from 99.5% to 96.6%. The cost now comes from the scheduler's own rule, and a hub repeats less often.
- **The last relay's report is the critical one, so it should go first** (628328f). A level was 0.3% shorter in fades and no shorter in the storm.
- **Late decisions should get much shorter intervals than early ones.** A range of 0.25 to 4 in place of 0.5 to 1.5 left the level time at
  278 ms. A link runs at the rate of its most demanding decision, and nearly every link has a late one.

This hub was later deleted ([one-planner.md](one-planner.md)). [late-decisions.md](late-decisions.md) has its successor, which the planner names.

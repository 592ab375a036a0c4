# Speed for the decisions that are late

The backup hub and the flood were later deleted, and the star rewritten: see [one-route.md](one-route.md).

All figures are simulated, on tuning seeds.

## Problem

The 16 s storm had 99.2% GO where release 0.2.0 had 99.9%. What failed or was refused were large groups with a high threshold: their levels take 305 ms,
94 ms of it waiting for frames, and the deadline allows 286 ms. With a tenth of the stations on 25 ms syncs (`slow` below, 1,200 stations) the GO rate was 75%
against 98%, as on slow real hosts.

The threshold is uniform, so speed for the last share x of the levels gains x of the time and costs x squared. Both mechanisms that remain use that.

## Options

`tight` is the 14 worst of 64 fleets, with a fixed time.

| Design | Storm | `slow` | `tight` |
|---|---|---|---|
| Stars for whole decisions, up to 40% of a tower | 99.3% | 75% | 46% |
| The same, up to 70%; 90% | | | 56%; 59% |
| No stars | 99.5% | | |
| A backup hub for every plan below 99.95%, from the same 40% (commit "Try a backup hub that the plan names and predicts") | 95.7% | | 56% |
| Half the frame interval for a decision that would miss its last cutoff, and stars only from what the relays leave of the tower | 99.9% | 84% | 58% |
| With that, a backup hub for plans below 99%; 97%; 95% | | 87%; 90%; 91% | 61%; 62%; 63% |
| A backup hub only in place of a refusal (kept) | 99.9% | 95% | 64% |
| Release 0.2.0, which refused below 25% and not 90% | 99.9% | 98% | 90% |

## Shorter intervals

| Storm with `min_go` at 0.5 | GO rate |
|---|---|
| None | 99.68% |
| A third of the interval, in the last quarter; half of the rounds | 99.87%; 99.95% |
| A half (kept); a fifth | 99.92%; 99.50% |
| Also before an earlier cutoff | 99.92%, against 99.95% without |

The frames are paced by the scheduler and carry other decisions' values, and no session or message is needed. [backup-hub.md](backup-hub.md) lists this as a wrong
guess. That version scaled every decision's interval with its lateness, so every link had a demanding one. This one starts only when the decision cannot wait any longer.

Where every group is large and the towers are full, all decisions are late and none gains: 90.9% of the admitted reached GO with it and 91.6% without, and the
prediction was 95.3% and 92.8%.

The floors of `TestGoRateFloors` are 97% for 100% with these intervals and 92% without, and 33% for 41% with a backup hub and 24% without.

## Wrong guesses

- **A tower has 40% to spare for stars.** In the storm the relays fill it. A star then slowed the area route, which made more plans need a star. On idle towers the same
  limit refused requests that had room. The limit is now what the relay measures.
- **A higher target for the hub gives more GO.** Each step down gave more, since the room goes to requests that would otherwise be refused.
- **Only speed was missing.** The observed slowdown was sent in steps of 4%, which is two levels of 50. It now has steps of 1.6%.

## Optional stars in a burst

Of 20 default requests at once in an idle area, three quarters were refused. Each initiator saw an idle tower and chose a flood to save time, and 7 of those fill the ledger.
A star or flood is now optional only if one from every member of the cell fits, and its plan lets that many invitations queue. Of 22 such requests none is refused at 20% loss, and 2 without
loss (18 before). Never using them optionally refuses none, and lengthens the wait on idle links from 14 s to 25 s.

## Left alone

A prediction expects the last vote halfway through `vote_time`. With controllers that answer in 50 ms, assuming 15% of it gave 1.5 points more in `slow`. That would need a
measurement of the controllers.

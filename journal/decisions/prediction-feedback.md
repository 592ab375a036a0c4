# Keeping predicted_go true under loss

All figures are simulated. "Observed" counts the admitted decisions that meet no new fault, as `gonogo check` does. The dropped variants were not committed.

## Problem

| Scenario | Seeds | Predicted; observed before | After | GO rate before; after |
|---|---|---|---|---|
| `surge-loss` | 8 | 98.6%; 28.2% | 97.0%; 80.1% | 15.0%; 17.6% |
| `long-fades` | 8 | 99.6%; 82.6% | 99.0%; 93.1% | 80.3%; 90.5% |
| `triple-storm-50` | 2 | 97.5%; 88.1% | 96.9%; 93.6% | 76.8%; 71.5% |

A trace of each plan's inputs, each level's time beside the model's, and each frame's entries by kind showed these causes:

| Cause | Evidence |
|---|---|
| The slowdown lagged | Levels took 2.7 times the model's time for seconds while it said 1.4 |
| Its sample was biased | It took the first level after each 100 ms, and said 1.00 where the mean of all levels was 1.06 |
| Plans counted on catching up when all were late | Levels with shorter intervals took 449 ms, and the others 429 ms |
| Invitations without copies wait for retransmissions | The first level came after 1.45 s, and was predicted after 0.9 s |
| Late decisions made others late | Sets of voted and seen members took frames from 132 to 425 bytes, and the frame rate to a third |
| Long fades were excluded as outages until the estimate allowed for them | 0.7% loss for 40 s, of an injected 5% |
| A sample of the model held about 9 long fades | Similar groups got deviations from 0.3 s to 1.5 s |
| Stalled levels are truncated | A slowdown of 0.72 shortened the plans in long fades |

## A change of the conditions

Each row adds to the kept rows above it. The seeds differ in number, and move the rate by about 10 points.

| `surge-loss` | Observed |
|---|---|
| The mean of the last 0.5 s bounds the slowdown, and busy links carry a changed slowdown or loss at once (kept) | 42% |
| Values that no level waits for join a frame at most every 150 ms | 58% |
| No sets of members are sent to members: an upper bound | 69% |
| A saturated relay gives those sets 5% of its link (kept); 2.5% | 60%; 61% |
| That limit between relays too | 56% to 59% |
| The initiator lengthens the first cutoff if the slowdown has risen since the plan | 72% |
| It predicts again before the opening call returns, and refuses below `min_go` (kept) | 83% |
| Both of the last two | 86%, with a 10% longer wait |

In fades the second prediction refused 1.6% of `planned` needlessly, since one fade of a relay stalls all its levels. Neither it nor the
short window applies in fades. Sampling single levels there gave an exposure of 5.51 s, and a moving average of four 5.40 s.

Decisions that run when the loss triples still fail, so 44% of all admitted reach GO (26% before). `gonogo check` still warns for 4 of 8 seeds.

## A steady overload

| `triple-storm-50`, each row with those above | Observed | GO rate |
|---|---|---|
| Retransmissions delay the start; levels that catch up are compared with the model's shorter intervals | 90.1% | 76.9% |
| An unbiased sample of the levels | 93.7% | 71.7% |
| Without the comparison for catching up (dropped) | 92.5% | 75.0% |

## Long fades

A relay now measures its members' silences above 2.5 s by time, from its start and before they end. They count once four relays see
fades above 0.6 s, as before. The model samples shorter fades at the same loss, and gives the sum of the levels an exponential tail.
These were not measured apart. On seed 1 the estimate converges 8 s into the load, against 60 s. The mean wait grows from 44 s to 69 s.

Requests of the first 10 s to 20 s remain too optimistic: a few silent members cannot yet be told from dead ones.

## Urgent requests

The guess was that relays refused them. The planner did: messages grew to 62% of a relay, every reserved interval grew with them, and the
urgent requests had the shortest deadline. An urgent plan now keeps the interval of a storm. On four seeds of `urgent` that gives 99.7% against 98.5%.

## After a delay fault

About 1 seed in 48 of `delay-spike` broke promise 2. A relay with a capacity estimate of 0.01 counted as replaced just after the fault. That removed its
anomaly, although its cell still followed its interval scale.

| 48 seeds, 100 s each | Breaches | GO rate |
|---|---|---|
| Before | 1 | 77.9% |
| A member does not follow a relay that it counts as replaced | 1 | 77.9% |
| A replaced relay's cell keeps its lost capacity (kept) | 0 | 77.9% |
| And the first known fates are no response to a decrease (kept) | 0 | 78.2% |
| And a period without fates is no overflow (dropped: `tower-collapse` at `min_go` 0.25 fell from 69.1% to 65.6%) | 0 | 78.2% |
| And a decrease starts from at least half of the estimate (dropped: not tested on slow towers) | 0 | 78.5% |

## Cost elsewhere

Measured before the last section's changes. Families use seeds 30001 to 30016.

| Before; after | GO rate | Of the admitted | Exposure |
|---|---|---|---|
| `planned` | 99.0%; 99.2% | 99.1%; 99.3% | 5.18 s; 5.38 s |
| `surge` | 94.2%; 94.3% | 98.8%; 99.2% | 5.67 s; 5.92 s |
| `incident` | 94.3%; 94.3% | 95.3%; 95.4% | 3.97 s; 3.90 s |
| `degraded` | 56.9%; 56.6% | 92.7%; 97.4% while degraded | 8.39 s; 8.74 s |
| `storm-16s` | 99.9%; 99.96% | | 3.12 s; 3.16 s |
| `tower-collapse` | 50%; 44% | 87%; 87% | |
| The same with `min_go` at 0.25 | 70.8%; 69.8% | 71.4%; 72.4% | |

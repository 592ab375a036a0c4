# Judging each decision by its own faults

## Problem

In 0.2.0 any fault suspended promise 2 in the whole fleet until 30 s after its end, and any `network.loss` suspended it for the whole
run. Nothing tested `predicted_go`. The new checker found these in three simulations, each run once, with the planner of 0.2.0 and
earliest execution:

| Scenario | Admitted | `not_go_without_loss` | `below_min_go` | Predicted; observed GO |
|---|---|---|---|---|
| 120 stations, fades of 1 s that stop after 15 s | 220 | 5 | 215 | 56%; 96% |
| 120 stations, one tower at 100 kbit/s for 20 s | 91 | 3 | 24 | Not far off |
| 80 stations, a tenfold surge while loss rises to 60% | 1,514 | 0 | 0 | 99.3%; 0.4% |

## Whose faults count

A decision's relays could come from its route or from the fleet file. The route is the stations' own account, and a bad choice of
route would then excuse itself. So the header lists the relays that the fleet file implies. A link cut is recorded with the seed of
its pairs, which is smaller than the pairs.

## For how long

There are two spans, and the first guess, that one would do, was wrong.

- Promise 2 looks only up to the first result without GO. With earliest execution that can be long before the deadline, and a later
  fault cannot have caused it.
- "Affected" looks up to the deadline. If it ended at the real execution, a fault at level l would select the decisions with a
  threshold above l. Their chance of a split is up to 1/(R-l), so a correct protocol could exceed `split_budget_affected`.

## The prediction test

Concurrent decisions share fades, so their outcomes are not independent across possible runs. Three tests were compared by calculation:

| Test | 14% against 99%, of 100 | 85% against 97%, of 1,000 | 99.7% against 99.9%, of 100,000 |
|---|---|---|---|
| Markov's inequality, valid under any dependence | p = 0.012 | p = 0.2 | p = 0.33 |
| Binomial tail below 1e-6 | Flags | Flags | Flags |
| The same, against twice the predicted failures plus one point | Flags | Flags | Passes |

The last is used. Given one run's network, the thresholds are independent draws, so it is a statement about that run. An unlucky run of
an honest planner can fail it, which is why it is a warning and not a violation.

## Late execution

The skew rule allowed 0.8 s unless the member had a fault in the last 3 s, while the execution window allows 2 s. Raising the skew
limit to 2 s would have passed a member that switches 2 s early on a fast clock. The rule now compares the times at which the windows
open, and leaves lateness to the window.

## Found on the way

- `unsaved` came at the deadline, not when the member's own schedule ended. Four members of one simulation were silent for up to 1.9 s.
- A drain was excused only before `commit_at`. A member can cancel until its first claim, which may be later, so the rule now reads the reason.

# An independent check of the promises

A model that wrote none of the product ran this check, with its own HTTP client and checker in Python. It used neither
`gonogo check` nor the `client` package. Figures are from real processes unless marked simulated: `gonogo node` behind
`gonogo proxy` on loopback, ext4, a shared 32-core machine. Seed 3 ran on commit 6ad085d with uncommitted link and relay
edits; seeds 1 and 2 on c686ba7.

## Promises checked

| Source | Promise |
|---|---|
| Promise 1 | GO anywhere implies a yes from every member |
| Promise 2 | With no loss, every decision whose yes votes were all accepted is GO everywhere |
| Promise 3 | Each running member has its outcome by `execute_at` (250 ms allowed for delivery); `split_bound` is 1/R; splits stay within the sum of the bounds |
| Promise 4 | A saved outcome never changes, also after a final SIGKILL of every station. `abstained` follows only a crash and never executes |
| Promise 5 | `busy` comes within 500 ms, a refused request has no effect, and an idle fleet is not busy |
| Execution | `execute` comes only with GO, inside the window, and never for a test decision. `executed` was delivered, and `missed` was not |
| Alarms | No `all_go`, `all_no_go` or `split` is false, so every member of a split is `uncertain` until it gets `split`. A missed execution reaches every member |
| Recovery | A lost disk gives the same outcome or `unknown`. No other decision stays unresolved once links heal |
| API | One decision for each idempotency key, and one spec at all members |

Not exercised here: clock faults, stalled or full disks, and power loss (SIGKILL keeps the page cache). The checker can
fail: it reported each of six corruptions of a real record, such as dropped alarms and flipped outcomes.

## Runs

The fault runs mix vetoes and silent voters with SIGKILL (kept, empty and copied-back disks, and relays), SIGSTOP, drains,
disconnected controllers, cuts and dark towers, about one fault every 1.3 s. Late votes are sent 5 to 50 ms before
`vote_by`. The shortest deadline is found by bisection over `/v1/plan`, to 10 ms.

| Run | Stations, loss | Decisions | Result |
|---|---|---|---|
| Faults, seeds 1, 2, 3 | 60, 20% | 995, 950, 948 | 5, 6, 4 splits against budgets of 74, 71, 71; 87 missed executions, each alarmed at every member |
| Outages at R = 10, seeds 1, 3 | 40, 10% | 2,356, 2,307 | 19, 12 splits against 236, 231 |
| No faults, late votes, shortest deadlines, seeds 1, 3 | 40, none | 369, 403 | 684 of 684 with all votes accepted were GO |
| The same under surges, seeds 1, 3 | 40, none | 786, 876 | 1,641 of 1,641 |
| Overload, seeds 1, 3 | 40, none | 1,803, 1,989 | 3,565 of 3,565 |
| Overload, seed 3 | 40, 20% | 1,905 | `busy` in 1.0 ms at the median and 1.6 ms at most, 41 samples |
| Idle, seed 3 | 12, none | 7 | One false `busy` |

`gonogo run crashes --seed N --dir DIR` passed for each seed:

| Seed | Admitted | GO rate; unaffected | Splits; budget | Execution splits |
|---|---|---|---|---|
| 1 | 953 | 71.4%; 100% | 9; 47.6 | 43 |
| 2 | 949 | 69.0%; 100% | 8; 47.4 | 51 |
| 3 | 986 | 68.4%; 100% | 7; 49.3 | 51 |

## Findings

No run gave a wrong outcome, a wrong execution or a false statement about a group. The first three findings have since been addressed:

1. **An idle fleet answered `busy` (fixed).** From about 10 s after a lone decision opens, its relay's utilization passed 1 and peaked
   at 14 (simulated; one of 8 requests was refused on real processes). `updateAdvert` took capacity as sent rate over load.
   Load had a floor of 1e-6 and the sent rate had none, so the capacity fell to 1 byte/s while the payload rate, with a ten
   times longer window, was still decaying. Using the nominal capacity below a load of 0.01 removed it in simulation.
2. **Alarms were slow (`backgroundRate` is now 4,000 bytes/s).** In a first fault run, 9 `missed` alarms had not arrived about 45 s after the last outage on their
   path. With a longer wait all arrived: reconciliation ended 9 to 55 s after the last deadline. The cause was the link's
   `backgroundRate` of 1,500 bytes/s, below the reconciler's own budgets. Simulated time until 8 alarms reach all of
   40 peers at 20% loss, over 16 stations:

   | Change | Links up | After a 15 s outage |
   |---|---|---|
   | None (1,500 bytes/s) | 22 to 32 s | 28 to 53 s |
   | `backgroundRate` 6,000 | 4 to 6 s | 7 to 12 s |
   | Keep queued control messages after an acknowledgement | 24 to 36 s | 26 to 50 s |
   | `controlProbeTime` 15 s | 23 to 31 s | 29 to 40 s |
   | Fewer repeated handshakes | 22 to 30 s | 27 to 40 s |

   This check measured neither this table at 4,000 bytes/s nor the cost of a higher rate in a storm.
3. **At the shortest accepted deadline, the proposal could arrive after `vote_by` with no loss (fixed)**, which broke promise 2 for
   a controller that would vote at once. It happened in 6 of 389 such decisions, by 5 to 95 ms, in groups of 8 and 12
   with `vote_by` at 0.39 to 0.45 s, in the first 20 s of a run. `isFeasible` allowed one level time plus 250 ms.
   It now also allows for a link's first handshake and the offer's fan-out.
4. **A lost disk can hide a split.** One member of a pair lost its `no_go` before the two compared outcomes. It reports
   `unknown`, and the other stays `uncertain` with no `split` event. This cannot be avoided, and is now documented.

### Rerun after the fixes

Seed 3 on commit fd169df passed all seven runs:

| Run | Decisions | Result |
|---|---|---|
| Faults | 953 | 3 splits against a budget of 72; 31 missed executions; reconciliation ended after a 20 s wait |
| Outages at R = 10 | 2,311 | 11 splits against 231; 20 missed executions; 23 s wait |
| No faults, late votes, shortest deadlines | 362 | 331 of 331 with all votes accepted were GO; no prompt vote was refused |
| The same under surges | 1,264 | 875 of 875; 2 decisions with prompt voters had a vote refused or not requested |
| Overload, no loss | 1,963 | 1,765 of 1,765; 7 decisions with prompt voters had a vote refused or not requested |
| Overload, 20% loss | 1,942 | `busy` in 1.0 ms at the median and 1.7 ms at most, 43 samples |
| Idle | 8 | No `busy` |

The checker does not count those 9 decisions against promise 2, since not every yes vote was accepted.

## Corrections to the checker

- It first rejected three documented behaviours: `not_found` at a member that the proposal never reached, `missed` after a
  disk loss before the deadline, and a `pending` snapshot in an event replayed to a reconnecting controller.
- Its fixed wait for alarms became a wait until no station has an unresolved decision, for at most 75 s. Finding 2 stands.
- It measured `busy` at up to 551 ms. That was its own event loop under 1,000 votes a second or more: a separate process
  measured at most 1.6 ms under the same load, against the same limit.

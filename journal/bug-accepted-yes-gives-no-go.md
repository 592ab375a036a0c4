# Every yes was accepted and nothing was lost, yet the decision was NO-GO

Found by an independent model's test of f96d07f.

**Cause.** `vote_by` left time for a fifth of the levels.

**Fix.** It is the last time from which the loss-free bound of all levels fits.

**Tests.** `TestYesAtVoteByReachesTheHighestThreshold`, and `TestVoteByCoversVoteTimeAndLeavesTimeForAllLevels` in place of `TestLossyPlanAcceptsALateYes`, which required the bug.
250 simulated `extreme` fleets with `load.vote_delay=2500ms` broke no promise.

## Cost

This is shared with [the whole vote_time](bug-vote-time-not-honoured-under-loss.md) and [the wait for all votes](bug-level-from-member-lost-before-last-vote.md).
The shortest deadline grows by about 0.3 s without loss, and by 0.5 to 1 s at 20% loss. A member that returns from an outage after `vote_by` can no longer vote.
Tests that sit at the shortest deadline had to move. No GO floor or seed changed.

| Test | Old | New | Why |
|---|---|---|---|
| `TestGoRateFloors`, late decisions | 14.5 s | 15.3 s | 57% GO at the old deadline, the rest refused |
| The same, backup hub | 13.5 s | 14.3 s | 20% |
| The same, root | 12 s | 12.5 s | 97% |
| The same, early votes | 16 s | 16.3 s | 95% |
| `TestGoRateCostAndPredictionStayWithinLimits`, wired | 10 s, stretch 1.75 | 10.5 s, 1.84 | 97% in a 12 s run; the stretch follows from the deadline |
| The same, lossless and earliest | 39 kB | 42 kB | 41.1 kB with the exchange of votes |
| The same, fades and earliest | 75 kB, stretch 13.5 | 78 kB, 15 | 75.6 kB and 14.5, with time for a faded invitation |
| `TestDecisionsOpenedInAnOutageRunAfterIt` | 16 s | 18 s | 83%: it counted on votes with too little time for all levels |
| `TestBackupHubTakesThePlaceOfARefusal...` | 12 s | 12.8 s | Infeasible |
| `findBackupLayout` | Up to 7 s | Up to 8 s | The range in which it searches |

The rates in that table were taken before one more fix: the search for a backup hub's length ended exactly at the deadline, and its longer offer then made the plan infeasible by 1 ms.

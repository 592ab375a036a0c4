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
| The same, early votes | 16 s | 16.3 s | 95% |
| `TestGoRateCostAndPredictionStayWithinLimits`, wired | 10 s, stretch 1.75 | 10.5 s, 1.84 | 97% in a 12 s run; the stretch follows from the deadline |
| The same, lossless and earliest | 39 kB | 42 kB | 41.1 kB with the exchange of votes |
| The same, fades and earliest | Stretch 13.5 | 15 | 14.5, with time for a faded invitation |
| `TestDecisionsOpenedInAnOutageRunAfterIt` | 16 s | 18 s | 83%: it counted on votes with too little time for all levels |
| `TestBackupHubTakesThePlaceOfARefusal...` | 12 s | 12.8 s | Infeasible |
| `findBackupLayout` | Up to 7 s | Up to 8 s | The range in which it searches |

The rates in that table were taken before one more fix: the search for a backup hub's length ended exactly at the deadline, and its longer offer then made the plan infeasible by 1 ms.
Another model reran the old values, except the search range. Those above fail; three more that had been changed passed after that fix, and were restored.

Simulated GO rates with all of this release's fixes, one run each. Scenarios use seed 4101, and families the separate generator's seeds from 910001.

| | f96d07f | After | Likely cause of a loss; not isolated |
|---|---|---|---|
| `storm-16s` | 99.9%, wait 10.75 s | 99.6%, 10.96 s | Unused `vote_time` is no longer slack for the cutoffs |
| `past-fades` | 39.6% | 25.9% | Its deadline is at the limit: 184 infeasible against 146 |
| `tower-collapse` | 44.6% | 38.4% | Less time for the levels: 774 `busy` against 685 |
| `triple-storm-50` | 66.8% | 61.5% | The same: 950 against 793 |
| `surge-loss` | 19.6% | 18.6% | The same |
| `dark-tower` | 97.4% | 95.7% | Members return after `vote_by` |
| `long-fades` | 94.2% | 97.7% | |
| Five other cliff scenarios | | Within 0.5 points | |
| `tight`, 32 fleets | 99.2% | 94.7% | Deadlines at the limit |
| `degraded`, 32 | 60.7% | 59.0% | Less time for the levels |
| `planned`, 32 | 99.7% | 99.9% | |
| `lossless`, 48, before the headroom for urgent requests | 89.9% | 89.6% | |
| `extreme`, 200, the same | 60.6% | 59.9% | |

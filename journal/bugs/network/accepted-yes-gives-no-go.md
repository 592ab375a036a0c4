# Every yes was accepted and nothing was lost, yet the decision was NO-GO

Found by an independent model's test of f96d07f.

**Cause.** `vote_by` left time for a fifth of the levels.

**Fix.** It is the last time from which the loss-free bound of all levels fits.

**Tests.** `TestYesAtVoteByReachesTheHighestThreshold`, and `TestVoteByCoversVoteTimeAndLeavesTimeForAllLevels` in place of `TestLossyPlanAcceptsALateYes`, which required the bug.
250 simulated `extreme` fleets with `load.vote_delay=2500ms` broke no promise.

## Cost

This is shared with [the whole vote_time](vote-time-not-honoured-under-loss.md) and [the wait for all votes](level-from-member-lost-before-last-vote.md).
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

| | f96d07f | After | Why |
|---|---|---|---|
| `storm-16s` | 99.9%, wait 10.75 s | 99.6%, 10.96 s | Not isolated. Unused `vote_time` is no longer slack for the cutoffs |
| `surge-loss` | 19.6% | 18.6% | Not isolated |
| `long-fades` | 94.2% | 97.7% | |
| Five other cliff scenarios | | Within 0.5 points | |
| `planned`, 32 | 99.7% | 99.9% | |
| `lossless`, 48, before the headroom for urgent requests | 89.9% | 89.6% | |
| `extreme`, 200, the same | 60.6% | 59.9% | |

The losses of more than a point were then traced by running the same seeds at each commit. This fix is de34a1b.

| | f96d07f | Before it | With it | ea77f21 | What changes |
|---|---|---|---|---|---|
| `dark-tower` | 97.4% | 97.4% | 95.7% | 95.7% | No refusals. 8 more of 466 admitted decisions are NO-GO, as members that return after the earlier `vote_by` cannot vote |
| `tight`, 32 fleets | 99.2% | 98.9% | 94.7% | 94.7% | Refusals of deadlines at the limit; 99.0% of the admitted reach GO |
| `degraded`, 32 fleets | 60.7% | | 59.7% | 59.0% | Mostly refusals; 86.9% to 86.1% of the admitted |
| `tower-collapse` | 44.6% | 46.5% | 39.5% | 41.6% | `busy` rises from 656 to 747 with this fix |
| `triple-storm-50` | 66.8% | 67.1% | 61.9% | 67.0% | `busy` rises from 758 to 937, and later fixes undo that. Other commits move it by up to 5 points, so one seed is noisy |
| `past-fades` | 39.6% | 45.1% | 38.4% | 25.9% | `infeasible` rises from 137 to 152 with this fix, to 162 with the new estimates (ec567c8), and to 184 between e7edbdf and 64cecdc. Every admitted decision reaches GO |

So most of the loss is the time that a plan now keeps for the whole `vote_time` and the exchange of votes, in requests whose deadline had no room for it.

The same comparison at 6e2f801, on new seeds: 4201 for scenarios, and families from 940001. No run broke a promise. These losses were not traced again.

| GO rate; of admitted | f96d07f | 6e2f801 | What changes |
|---|---|---|---|
| `planned`, 32 fleets | 99.6%; 99.7% | 99.5%; 99.5% | |
| `lossless`, 32 | 90.8%; 100% | 90.5%; 100% | |
| `extreme`, 96 | 58.3%; 100% | 57.8%; 100% | |
| `degraded`, 32 | 63.0%; 87.3% | 60.5%; 86.0% | After the recovery, 99.8% against 98.3% |
| `bufferbloat` | 84.3%; 96.9% | 83.0%; 97.4% | `busy` rises from 554 to 631 |
| `past-fades` | 42.0%; 95.5% | 36.5%; 97.9% | `infeasible` rises from 136 to 156 |
| `surge-loss` | 17.7%; 46.4% | 12.5%; 35.6% | 167 requests are `infeasible`, where none was |
| `tower-collapse` | 46.3%; 86.6% | 39.1%; 84.5% | `busy` rises from 654 to 756 |
| `triple-storm-50` | 72.8%; 93.1% | 65.7%; 93.2% | `busy` rises from 625 to 844 |
| `long-fades` | 89.3% | 91.8% | |
| Five other cliff scenarios | | Within 1 point | |

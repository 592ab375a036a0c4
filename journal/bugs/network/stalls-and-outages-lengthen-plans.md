# Stalls and outages lengthened plans for minutes

Each cause was a fault that an estimate took for a lasting state of the links. All figures are simulated, unless marked.

## Stalls passed for a swing

**Symptom.** On real processes, an idle pair refused requests for up to two minutes after its path had stalled for 50 to 900 ms several times.

**Cause.** A trace of every round trip showed two ways into a [swing](../../decisions/cellular-delay.md#the-peak-of-a-swing). The frames that one stall had held gave consecutive slow samples,
and the next stall was the return of that peak. A peak that had grown 15 s after the first counted as one slow rise, although the delay had been back at zero many times.

**Fix.** A peak counts only if round trips have had most of it for half of their own time. Held frames arrive together, so they cannot show that. A rise starts again after a trough.

The cost was measured with true pulses: 200 ms a datagram for 1 to 2.5 s in every 6 or 15 s, and 1,152 requests with the shortest deadline.

| Rule | NO-GO without loss |
|---|---|
| Before | 24 |
| A peak of under 1.5 s counts for three times its length | 56 |
| A peak must last for a whole round trip | 32 to 35 |
| For half of one (kept) | 24 |

On real processes, with the path paused for 50 to 600 ms every few seconds under load, requests were refused for over 20 s in 2 of 4 runs before and in none of 4 after.

**Tests.** `TestPlansRecoverSoonAfterShortStalls`, `TestPeakCountsOnlyWhileItMayReturn`.

## One stalled level passed for a slowdown

**Symptom.** After outages at 5% to 10% loss, plans with only a risk had deadlines of minutes, and a GO waited nearly as long for its execution.

**Wrong guess.** Long fades were blamed, and are only the second cause. Most such plans had a fade under 0.4 s and a slowdown of 3 to 4: the [short window](../../decisions/prediction-feedback.md)
held little but the levels that an outage had just released. A plan of that second expected the stall at every level.

**Fix.** A level in which a member was missing is no sample. Plans have their slack for that.

| 12 stations with field relays, 10% loss, three seeds | Wait, p99 | Mean exposure | GO |
|---|---|---|---|
| A station fails for 2 s in every 4 s, and for 12 s in every 19 s: before | 62 to 76 s | 7.1 to 7.8 s | 49% to 53% |
| After | 24 to 29 s | 3.5 to 3.6 s | 42% to 50% |
| A tower fails for 2 s in every 23 s, and two stations for 8 s in every 13 s: before | 76 to 98 s | 5.5 to 10.0 s | 39% to 46% |
| After | 21 to 32 s | 3.3 to 3.5 s | 34% to 45% |

4e98aa9 had 93 to 117 s and 28 to 131 s there, so it has this tail too.

**Test.** `TestLevelsThatAnOutageStallsLengthenNoPlan`.

## A short outage of a tower passed for a fade

A tower that fails for 2 s gives a fade estimate above 0.6 s for a moment. With three earlier outages of single stations that starts the [estimate of long fades](predicted-go-too-high.md#fleets-with-fewer-than-four-relays),
whose own result then keeps it on for minutes.

**Fix.** A wired relay's link has no fades, so when four of its members fall silent together for 0.5 s, that is an outage and its frames have no fate.

With both fixes, the second load above with wired relays has a p99 wait of 10 to 25 s on six new seeds, against 30 to 139 s. Its GO rate is 43% to 52%, against 49% to 88%: the long plans
outlasted the next outages. A request that prefers that can give `ride_through`.

**Test.** `TestShortOutagesOfAWiredTowerAreNoFades`.

**Open.** A field relay cannot tell that outage from a fade of its own link, and no relay can tell a member's outages of 2 s and 10 s from fades. With wired relays, 3 of 24 runs still had a p99 wait over 50 s.
Ending the estimate once its silences are overdue was not built: on paper it cuts 200 s to about 75 s, and a false end in true fades would cost a minute of NO-GO. `TestKnownIssueRepeatedOutagesLengthenPlansForMinutes`.

## Against the last release

An independent model ran the two loads above on 16 new seeds, with 12 stations, 10% loss and `max_risk: 0.02`. The p99 wait is the median of the runs, and the execution splits are their sum in about 4,800 decisions.

| Outages; relays | Build | GO | Mean wait | Wait, p99 | Mean exposure | Execution splits |
|---|---|---|---|---|---|---|
| Stations; field | 4e98aa9 | 55.7% | 17.5 s | 104 s | 10.2 s | 24 |
| | Before the fixes | 52.5% | 16.4 s | 96 s | 9.4 s | 17 |
| | After | 43.6% | 8.8 s | 24 s | 3.3 s | 17 |
| | After, with `ride_through: 3s` | 59.9% | 17.6 s | 28 s | 11.1 s | 14 |
| A tower and stations; field | 4e98aa9 | 42.7% | 12.5 s | 82 s | 6.8 s | 23 |
| | Before the fixes | 41.6% | 13.9 s | 82 s | 8.0 s | 25 |
| | After | 39.3% | 8.5 s | 26 s | 3.4 s | 22 |
| | After, with `ride_through: 3s` | 45.6% | 17.4 s | 30 s | 11.5 s | 0 |
| A tower and stations; wired | 4e98aa9 | 49.6% | 8.8 s | 27 s | 4.2 s | 14 |
| | Before the fixes | 59.0% | 20.7 s | 75 s | 15.3 s | 15 |
| | After | 50.1% | 9.7 s | 15 s | 5.7 s | 16 |

So with field relays the default now has 3 to 12 points less GO than the release under constant outages. The fixes were kept: the old gain came with waits of minutes that no request had asked for,
and `ride_through` gives more GO than the release had, with about a third of its p99 wait.

## Cost elsewhere

Three new seeds each of reduced storms, with and without wired relays, with fades of 0.3 s and 2 s, and with a surge at 60% loss: no GO rate fell by over 0.12 points.
24 `lossless` and 60 `extreme` fleets had the same totals as before.

# The final figures

**Problem.** Most published figures were of 8a0b872, which had no `max_skew`, no backup links and other routes. The README's four storm rows had two different loads.
Two-phase commit switched only at the deadline and ignored wired relays and backup links, so the README showed it with a wait of 16 s beside our 4.8 s.

Everything here is simulated at 06b5663c with seeds 13101 to 13103, which no earlier run had used. No run was repeated, and no finished one is left out. None had a violation.
No scenario had a far-off prediction; the two sweeps and the revocation were not checked for one.
[Benchmarks](../../docs/internals/benchmarks.md) has the published rows, and `scripts/measure_figures.py` repeats them.

## Targets

"Wired" is `--set fleet.wired_relays=4`. "Backed up" is `backup_links: [{class: cellular, share: 0.7}, {class: radio, share: 0.3}]`. Rows with one value ran only the first seed,
for lack of CPU time: a storm of 2,000 stations takes 16 core-minutes, and the overload about 80.

| Scenario | Target | Result | Verdict |
|---|---|---|---|
| `storm-wired` | 99.9%, wait 5 s, p99 9 s, exposure 1 s, 70 kB | 100%, 4.73 to 4.76 s, 8.6 s, 0.67 s, 61 kB | Met |
| The same without `max_skew` | 99.9%, 6.8 s | 100%, 6.73 to 6.76 s | Met |
| `regional-storm` | 2 points under the ceiling, 99.6% of unaffected, 10 s | 1.40, 1.16, 1.20 points; 99.95% at least; 9.67 to 9.83 s | Met |
| `crowded-towers` | 99.8%, 5 s | 100, 100, 99.97%; 4.73 to 4.94 s | Met |
| `overload`, wired | 99% | 100%, 6.78 s | Met |
| `tower-collapse`, wired | 95% | 99.72, 99.51, 98.95% | Met |
| `steady-faults`, wired, `max_skew` 2 s | 2.5 points over 4e98aa9; 0.3% execution splits | 73.22, 75.24, 76.90% against 68.14, 70.68, 72.16%; 0.31, 0.11, 0.28%, or 0.23% in all | Met, with one seed 0.01 points over |
| `relay-loss` | 99%, and 99.9% of admitted | 99.93%, 100% | Met |
| `wired-outage` | 98% from 20 s after the loss | 2,272 of 2,272; 90.09% of the whole run | Met |
| `quiet-day` | 50 MB a month for every field station | Means of 40.0, 46.2, 41.1 MB | Met by the mean. The report has no maximum |
| `wired` | 99.5% | 100%, 6.52 s | Met |
| `storm-16s` | 99.5%, 11 s | 99.46%, 10.74 s. With uneven load 99.50, 99.55, 99.54% | **GO missed** by 0.04 points |
| The same with `max_skew` 2 s | 99.5%, 9 s | 99.32%, 8.84 s. With uneven load 99.36, 99.34, 99.34% | **GO missed** |
| `clean`, wired | 99% | 100% in each of 48 fleets from seed 13101 | Met |
| `degraded`, wired | 85% | 81.5% over 21 fleets from seed 13101; 7 are under 70%, and the worst has 36%. The last 3 of 24 were stopped unfinished, and could not have lifted the mean to 85% | **Missed** |
| `regional-storm-backup` | 92%, 8 s, 0.1% execution splits | 97.76, 96.81, 97.85%; 6.2 s; 1 in 40,420 | Met |
| `hurricane` | 82% | 93.92, 91.94, 93.25% | Met |
| The same with separate backup towers | 90% | 94.12% | Met |
| `tower-dark`, backed up | 99.8% | 99.94% | Met |
| `fades` at 30 s, backed up | 99.5% | 99.98%, with a wait of 18.7 s | Met |
| `long-fades`, backed up | 98%, 15 s | 99.74, 100, 100%; 16.2, 14.5, 12.3 s | **Wait missed** on one seed |
| `storm-16s`, backed up | No loss of GO, 0.5% of the bytes on backups | 99.46% with and without; 0.25% | Met |
| `quiet-day`, backed up | 10 MB a month on a backup | Means of 7.1, 7.0, 7.0 MB. With field relays 39 MB, the relays' links included | Met |
| A revocation in `regional-storm` | 99.9% in 60 s, 2 kB each, no loss of GO | Every node after 2 s; 99.98% GO with and without; a mean of 624 bytes, and 2,384 of the 2,437 idle stations under 2 kB | Met, but the 2 kB are not shown for 2%, since chance spreads the difference by 1.4 kB |

### Sweeps

`gonogo scenario sweep FAMILY`, at the same commit. The last two stopped short of their sizes for lack of CPU time, and the unfinished `lossless` fleets are the slower ones to simulate.

| Family | First seed | Fleets; target | With a broken promise |
|---|---|---|---|
| `extreme` | 830001 | 3,000; 3,000 | 0 |
| `lossless` | 840001 and 841001 | 247; 500 | 0 |
| `extreme-backup` | 850001 | 1,000; 3,000 | **13**, whose first violation is NO-GO without loss |

Those seeds are 850130, 850136, 850216, 850267, 850367, 850377, 850664, 850702, 850800, 850818, 850921, 850960 and 850967. They were not traced. Each had `busy` answers, which fits the
known issues on the backlog of an outage.

## A fair two-phase commit

Each step was measured alone, on seed 1 and before the final runs. Splits are of the saved outcomes.

| Step | Result |
|---|---|
| As it was: direct paths, primary links, execution at the deadline | `steady-faults`: 71.7% GO, a wait of 30 s, 257 execution splits |
| Only a shorter deadline | Not run. Half of it is kept for the commit, so at 4 s a member has six attempts to vote, and by calculation 5% of the storm's groups would fail |
| The commit names a time 3 s later, through two wired relays | 86.2%, 6.8 s, 90 execution splits. With a fixed time 72.1% and 251, so the gain is the early execution's |
| The reply goes through a relay of its own receiver | With one of two relays dead, 8.5% GO: one direction always met the dead one. It now returns through the relay of the request |
| One route for each attempt, in turn | `relay-loss`: 176 splits. `hurricane`: 96.6% and 237 splits |
| From the third attempt, a copy on a second route | 0 splits. 97.6% and 156 |
| A copy for each pair of links | `hurricane`: 98.5% and 103, for 42 kB in place of 29. Chosen |

The 3 s are about gonogo's exposure in the storm, and were not tuned. `max_skew` was not built for it: it would need a third phase, and two-phase commit is already faster without it.
It does not run on real processes, since the daemon would need a second engine with sessions and storage.

Two mistakes were caught by the checker. A shortened deadline in the spec showed in the pending view after a restart, so the time is now in the record's `Skew`.
And a prepare that a paused relay delivered late reopened a decision that had finished early, which flipped its outcome.
Its ceiling had been that of 50 levels, which it exceeded by 37 points. It is now that of one level.

**What the fair comparison shows.** Two-phase commit is faster in every scenario but `steady-faults`, where it waits for outages to end and has 11 to 13 points more GO.
I had expected gonogo to have fewer execution splits everywhere. In `hurricane` it has 391 against 248, since its exposure there is 7 to 8 s. Its saved splits are 23 against 125.
I had also expected no two-phase split under random loss. It had 15, 1, 1 and 56 in four of six wired storms, and the two worst had 27,000 and 102,000 drops at senders' own links, probably of the busiest initiators.

## Adversaries

The percentage of decisions that split, with 95% intervals: `gonogo adversary --rounds 10,50 --trials 1000 --seed 13101`, and the same with `--protocol two-phase` at the deadline of R = 10.

| Adversary | R = 10 | R = 50 | Two-phase commit |
|---|---|---|---|
| `cut-after-vote` | 10.90 (9.04 to 13.00) | 2.30 (1.46 to 3.43) | 100.00 |
| `cut-midway` | 8.10 (6.48 to 9.97) | 1.80 (1.07 to 2.83) | 0.00 |
| `cut-at-failover` | 11.50 (9.59 to 13.64) | 1.60 (0.92 to 2.59) | 0.00 |
| `watch-silence` | 0.00 (0.00 to 0.37) | 0.00 (0.00 to 0.37) | 0.00 |
| `watch-sizes` | 0.00 (0.00 to 0.37) | 0.00 (0.00 to 0.37) | 100.00 |
| `watch-executions` | 11.50 (9.59 to 13.64) | 1.90 (1.15 to 2.95) | 100.00 |
| `hold-at-cutoff` | 10.60 (8.76 to 12.68) | 1.20 (0.62 to 2.09) | 0.00 |
| `crash-after-vote` | 7.60 (6.03 to 9.42) | 1.40 (0.77 to 2.34) | 100.00 |
| `crash-in-sync` | 4.60 (3.39 to 6.09) | 0.60 (0.22 to 1.30) | 0.00 |
| `disk-failure` | 9.90 (8.12 to 11.92) | 2.90 (1.95 to 4.14) | 100.00 |
| `scheduled-cut` | 9.50 (7.75 to 11.49) | 2.10 (1.30 to 3.19) | 0.00 |
| `tower` | 1.53 (0.89 to 2.44) | 0.87 (0.42 to 1.59) | 7.02 |

## The tables of 8a0b872

These left the manual, since they were not measured again. Their two-phase commit is the earlier one.

### Other scenarios, simulated

`gonogo sim SCENARIO --seed 901`, one run each. The shortest deadline of 8a0b872 was up to 1 s shorter than that of 0.4.0; the [journal](../bugs/network/accepted-yes-gives-no-go.md#cost) compares GO rates on the same seeds.

| Scenario | Deadline | GO rate | Mean wait | Mean exposure | Splits | kB per decision |
|---|---|---|---|---|---|---|
| `storm-16s` | 16 s | 99.91% | 10.8 s | 3.2 s | 0 of 18,002 | 73 |
| The same with 0.5% loss | | 99.98% | 10.5 s | 3.2 s | 0 | 33 |
| The same without loss | | 99.85% | 10.3 s | 3.2 s | 0 | 33 |
| `fixed-time` | 16 s | 99.97% | 16.0 s | 8.5 s | 0 | 73 |
| `storm-30s` | 30 s | 100% | 12.5 s | 4.6 s | 0 | 67 |
| `storm-double` | 20 s | 100% | 12.7 s | 4.1 s | 0 | 38 |
| `storm` at 1,000 a second, for 40 s | 20 s | 99.81% | 14.2 s | 4.9 s | 0 | 25 |
| `overload`: 3,000 a second for 30 s | 30 s | 74.40%; 99.35% of admitted | 19.8 s | 8.3 s | 0 | 28 |
| `urgent` | 30 s | 56.17%; 99.80% of urgent | 20.7 s | 8.5 s | 0 | 16 |
| `hotspot` | 30 s | 100% | 13.1 s | 4.8 s | 0 | 72 |
| `scattered` | 25 s | 100% | 14.9 s | 5.1 s | 0 | 74 |
| `fleet-wide`: 100 a second | 30 s | 99.97% | 22.9 s | 9.3 s | 0 | 199 |
| `short-fades` | 24 s | 100% | 15.2 s | 5.2 s | 0 | 69 |
| `tower-dark` | 30 s | 97.65%; 99.81% of unaffected | 12.8 s | 4.8 s | 3 | 71 |
| `ride-through` | 90 s | 99.55% | 76.0 s | 66.8 s | 0 | 73 |
| `narrowband` | Free | 99.93% | 22.1 s | 6.0 s | 0 | 288 |
| `everyday`: median bound 1/406 | 120 s | 100% | 62.4 s | 2.4 s | 0 | 280 |

`overload` delivers 2,020 GO a second in its surge, and answers `busy` within 0.5 s at p99.

#### Random fleets

These are the [families](../../docs/reference/scenarios.md#test-a-fleet-design) of `gonogo scenario sweep`, drawn by a separate generator with seeds that
were not used for tuning. There are 96 fleets in each, but 500 in `lossless` and 2,000 in `extreme`.

| Family | Mean GO rate | Of admitted | Also | 0.2.0 on the same fleets |
|---|---|---|---|---|
| `planned` | 99.5% | 99.7% | Wait stretch 2.34 | |
| `tight`, fixed time | 87.4% | 99.0% | 9% `infeasible` | 96.7% |
| `clean` | 88.6% | 99.97% | 8% `infeasible` | |
| `surge`, fixed time | 94.9% | 99.8% | | 95.4% |
| `faults`, fixed time | 98.9% of unaffected | 88.2% | | 99.7% of unaffected |
| `incident` | 95.0% | 96.6% | 99.8% after the recovery, and 83% in the worst fleet | |
| `degraded` | 70.7% | 99.2% while degraded | 99.1% after the recovery; queue loss up to 6.6% | 79.9%; 66.7% while degraded; 96.6%; 24% |
| `lossless` | 89.4% | 100% | 10% `busy`, 1% `infeasible` | |
| `extreme` | 61.1% | 100% | 23% `busy`, 11% `infeasible` | |

A few fleets decide these means. On other sets of 48 or 96 seeds, `tight` had 90% to 98%, and `clean` 91% to 99.9%. In the fleets that were examined, most refused requests would not fit
even without loss, so promise 2 rules them out. Release 0.2.0 admitted them.

#### Slack

More slack in the level schedule outlasts longer stalls, and lengthens the wait and the exposure. Simulated `steady-faults`, on earlier commits; the
[journal](../decisions/level-schedule.md) has both methods.

| Least slack | GO rate | Execution splits | Mean wait | Mean exposure |
|---|---|---|---|---|
| 0.45 s | 72.0% | 1.0% | 10.4 s | 2.6 s |
| 1.5 s | 73.0% | 1.1% | 11.0 s | 3.1 s |
| 2.5 s, the default where the deadline has room | 74.1% | 1.2% | 12.1 s | 4.1 s |
| The same, with levels at most 2 s ahead of their cutoffs | 70.5% | 0.9% | 11.7 s | 2.6 s |
| 4.5 s | 73.9% | 1.5% | 14.1 s | 6.0 s |

### Cost for one station

Simulated. A month is 30 days of `everyday`, at 50,000 decisions an hour in the fleet, and a sync writes 4,100 bytes.

| | Member | Relay |
|---|---|---|
| `everyday`: traffic, both directions | 0.99 kB/s; 2.6 GB a month | 43.0 kB/s; 111 GB a month |
| `everyday`: disk | 4.9 syncs a second; 52 GB a month | 5.0 syncs a second; 53 GB a month |
| `storm-16s`: traffic, both directions | 6.2 kB/s | 216 kB/s |
| `storm-16s`: disk | 36 syncs a second | 72 syncs a second |

Mark metered links in the [station list](../../docs/operating/fleet.md), so that they do not become relays. In the real `storm-double` run the largest station
had 57 MB of RSS and 30 MB of PSS. The cost does not grow with the fleet: with 20,000 stations and ten times the towers and load, a station of release 0.2.0
sent within 3% of what it did among 2,000.

### What limits each regime

| Regime | Limit | Distance |
|---|---|---|
| The storm's wait | Three hops for each level, and the settle period: 6.7 s | 10.8 s, with 1.5 s of slack, 1.3 s of waits for frames, 0.8 s of margin and 0.8 s for votes |
| Storm and overload | A relay's own link, 125 kB/s | It sends 117 kB/s |
| Quiet day | One frame each way and one sync in a period: 3.5 a second | 4.9 syncs a second |

### Other protocols

Simulated; two-phase commit by `gonogo sim SCENARIO --protocol two-phase`. It retries until the deadline and switches then. It could switch sooner, with less time for
retries. `steady-faults` is the sum of seeds 901 to 906, with 21,379 requests, and the others have seed 801.

| Scenario | Protocol | GO rate | Mean wait | Saved splits | Execution splits | kB per decision |
|---|---|---|---|---|---|---|
| `steady-faults` | gonogo | 74.2% | 12.5 s | 37 | 1.2%, none silent | 223 |
| | Release 0.2.0 | 67.4% | 30 s | 31 | 2.6% | 154 |
| | Two-phase commit | 72.1% | 30 s | 222 | 7.1%, all silent | 21 |
| `tower-dark` | gonogo | 98.00% | 12.8 s | 0 | 0 | 71 |
| | Two-phase commit | 98.14% | 30 s | 22 | 22 | 12 |
| `storm-16s` | gonogo | 99.85% | 10.9 s | 0 | 0 | 73 |
| | Two-phase commit | 99.99% | 16 s | 0 | 0 | 11 |

The textbook level protocol (`--protocol textbook`, release 0.2.0), on 160 stations at the storm's density, reaches 2.2% GO with 9 splits in 701
decisions and 2,081 kB each. [proof.md](../../docs/internals/proof.md#two-phase-commit) explains why two-phase commit always splits under a timed cut.

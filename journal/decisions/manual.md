# A manual by reader and task

**Problem.** At ab612971 the manual had 57,000 words and the changelog 8,000. Each fix had added a row or a clause for its special case, and the
sentences had then been compressed to keep the pages short. A model's review found the pages on retries, clocks, the controller and the architecture
unusable, and there was no tutorial and no page on upgrading.

| Option | Result |
|---|---|
| Compress the sentences further | Rejected: that had made the text cryptic |
| Move the special cases to an appendix | Rejected: it would be as long, and would go stale beside the code |
| Keep what a reader must do and can rely on, and leave each special case to the comment of its code | Chosen |

The architecture page links to the files that it names, so the link test fails when one moves. `git show ab612971:docs` has the earlier pages.

## A first reading

A model that had not seen the code followed the tutorial and the operator's and integrator's pages on loopback. Every command worked. It did not run the
steps that need systemd, users or a second network interface. It stumbled at these points, which are fixed:

| Where | Stumble |
|---|---|
| Commissioning | `propose` waits for 2 minutes, the page did not say so, and it asked for a vote that `--test` casts by itself |
| Fleet file | No page gave the command that starts a node. The template's `control-room` was a wired relay, and `fleet check` warned about the template |
| Adding a station | `node check` failed without `relay_address`, which the runbook did not ask for |
| Undefined terms | Signer, idempotency key, ride-through, `LOST_SIGNER`, and peers such as `w00/t01` |
| Messages | A build from a backup warned of the column `id`, `actions --warnings` said "no actions", and a report showed 10% loss observed of 20% injected |

Two details left the page on retries. A node resends its latest 256 cancellations for an hour, unless it restarts. A station with a new disk counts towards a
quorum if the whole group answers, or if the action began later with a key that was declared new.

## Upgrade from 0.4.0

The upgrade page was run on real processes over loopback, with six stations on two towers and two centres, once without and once with two wired relays.
Groups of one version had GO throughout. Mixed groups were NO-GO, and a centre refused a group of the other version. An upgraded tower was ready within
8 s while both wired relays were still old. The old controller and the old commands worked with a new node, and the old controller read the new one's
`state.json`. After a rollback, three decisions of the upgraded tower were in no node's history, so the page says to export first, and not to repeat their keys.

## Measurements that left the manual

They are of ab612971 or an earlier commit.

### Adversaries

`gonogo adversary` runs fault schedules against the production engine, and its `--help` describes
each. The table gives the percentage of admitted decisions that split, simulated, with 95% Clopper-Pearson
intervals. The last column is two-phase commit with the deadline of R = 10.

| Adversary | Earliest, R = 10 | Earliest, R = 50 | Fixed, R = 10 | Two-phase |
|---|---|---|---|---|
| **The bound** | **10** | **2** | **10** | none |
| `cut-after-vote` | 9.60 (7.85–11.60) | 1.70 (0.99–2.71) | 9.60 (7.85–11.60) | 100 |
| `cut-midway` | 7.60 (6.03–9.42) | 1.70 (0.99–2.71) | 9.00 (7.30–10.95) | 0 |
| `watch-silence` | 0.00 (0.00–0.37) | 0.00 (0.00–0.37) | 0.00 (0.00–0.37) | 0 |
| `watch-sizes` | 10.30 (8.49–12.35) | 2.30 (1.46–3.43) | 0.00 (0.00–0.37) | 100 |
| `watch-executions` | 10.70 (8.85–12.78) | 2.20 (1.38–3.31) | 10.70 (8.85–12.78) | 100 |
| `hold-at-cutoff` | 10.20 (8.39–12.24) | 2.20 (1.38–3.31) | 0.00 (0.00–0.37) | 0 |
| `crash-after-vote` | 9.90 (8.12–11.92) | 2.10 (1.30–3.19) | 9.90 (8.12–11.92) | 100 |
| `crash-in-sync` | 4.30 (3.13–5.75) | 1.00 (0.48–1.83) | 4.30 (3.13–5.75) | 0 |
| `disk-failure` | 9.70 (7.94–11.70) | 1.30 (0.69–2.21) | 9.70 (7.94–11.70) | 100 |
| `scheduled-cut` | 8.50 (6.85–10.40) | 1.10 (0.55–1.96) | 7.90 (6.30–9.75) | 0 |
| `tower` | 2.01 (1.29–2.97) | 0.53 (0.19–1.15) | 1.67 (1.02–2.57) | 7.18 |

On real processes (60 stations on one busy 32-core machine), `scheduled-cut` split 169 of 2,000 decisions with earliest execution at
R = 10: 8.45% (7.27–9.76). With two wired relays, backup links and a `max_skew` of 2 s, simulated at R = 10, `scheduled-cut` split 9.30% (8.06–10.66), `watch-executions` 10.10% (8.81–11.50),
and `cut-at-failover`, which first kills the member's relay, 10.55% (9.24–11.98).

    gonogo adversary --rounds 10,50 --trials 1000
    gonogo adversary --trials 1000 --execution fixed
    gonogo adversary --trials 1000 --protocol two-phase
    gonogo adversary scheduled-cut --real --trials 2000
    gonogo adversary scheduled-cut watch-executions cut-at-failover --wired-relays 2 --backup-links --max-skew 2s --trials 2000 --seed 2

The bound is tight. A member that can send and cannot receive lets the others get exactly one level ahead
and stay there, which splits the group when K is that level. The cut must last through the settle period, and one before `commit_at` gives only NO-GO.
`watch-silence` and `watch-sizes` see the plan and the datagrams' sizes, times and endpoints. `watch-executions` and `hold-at-cutoff` also read
levels, cutoffs and every member's view. None does better than a blind cut. The first nine in the table use one group of 5 with no other loss. Deadlines are 4 s plus 0.4 s a round.

### The centre

These are from 2 busy cores of a virtual machine. A decision of 5 to 40 members takes about 375 bytes.

| With generated data for 2,000 stations | Measured |
|---|---|
| Opening a history of 10 million decisions, with a cold cache | 0.02 s; 2.2 s just after the bulk load |
| Finding one station's 13,500 decisions of a day among them, with a cold cache | 0.7 s; 1.2 s just after the bulk load |
| Exporting those as CSV (24 MB), with a warm cache | 0.75 to 0.89 s |
| Memory during repeated exports, which fill the database's cache | Levels off at 530 to 590 MiB; 609 at most |
| The first page of a filtered list among 4 million decisions, with a cold cache | At most 0.13 s |
| Storing reports | 1,370 to 1,560 decisions a second |
| The page in Chromium at 300 decisions a second, with 300 open alarms | A stored alarm shows in 1.5 s, a decision in 0.2 s, a station's list in 0.1 s |

```sh
go test ./internal/centre/database -run none -bench History -timeout 2h -history-size 10000000   # up to an hour, 3 GB
go test ./internal/centre -run none -bench Storm -benchtime 30000x
go test ./internal/centre -run none -bench Page -benchtime 30x
```

| With stations | Measured |
|---|---|
| Memory in an hour at 50 decisions a second, real processes, 24 stations | The live heap is 29 to 31 MiB from minute 5, and the RSS 127 to 146 MiB from minute 40 |
| Added bytes in `gonogo sim storm-16s --seed 301 --set fleet.centres=N` | 1.9% for one centre, and 1.7% for each of two |
| From a member's alarm to two centres at 20% loss, release 0.2.0, real processes, 246 alarms | 0.09 s at the median, 0.45 s at most |

### Wired relays

These figures are simulated: 400 stations on 10 towers, 20% loss, and 60 decisions a second with a risk of 1/50 and a 16 s deadline.

| | Field relays | Two wired relays |
|---|---|---|
| GO rate | 99.9% | 100% |
| Mean wait | 10.2 s | 6.9 s |
| The same with a `max_skew` of 2 s | 8.3 s | 4.9 s |
| Sent by a substation that relays | 113 kB/s | None relays |
| Sent by any other | 3.7 kB/s | 3.9 kB/s |

On a quiet day, with two decisions an hour and two centres, a station sent and received about 40 MB a month.

### Publishing

| Setting | Result |
|---|---|
| Simulated: a removal among 20,000 stations and 8 wired relays, in a storm of 300 decisions a second with 10% loss | Every node had it after 3 s, and the GO rate was 99.95% with and without it. It cost an idle station 1.0 kB on average, and under 1.8 kB at nine in ten |
| 200 real processes on one machine, with one tower dark and the centre killed for 5 s, in three runs | The others had it within 2 s of the centre's restart, and the dark tower within 4 s of its return |

`go test ./internal/testbed/sim -run RevocationUnderLoad -v -timeout 1h -revocation-scenario FILE` repeats the first row for any scenario.

A whole file for 20,000 stations is about 1.1 MB as it travels. That takes about 13 minutes for one of 40 stations on a tower of 3 Mbit/s.

### Crossing proposals

On real processes at 20% loss, exactly one switched in all 100 pairs of each of six runs
(`go -C controller test ./cmd/gonogo-controller -run UnderLoss -v -pairs 100`, 6 cores of a shared machine).

### Plans of 0.3.0 against 0.2.0

The figures are medians and counts from one simulated run of each version: 80 stations on 2 towers, a request every 2 s, and 50 rounds or a 30 s deadline.

| Request | Its plan now |
|---|---|
| Risk only, in a quiet area | Small groups get a star or flood less often, and so a longer deadline: for 5 members, 13.4 s in place of 9.0 s at 20% loss, and 12.8 s in place of 10.8 s without. For 30 members it is about the same under loss, and 16.1 s in place of 19.3 s without |
| Deadline only | Likewise: at 20% loss 5 members get 143 rounds in place of 193, and without loss 30 members get 97 in place of 78 |
| Risk and deadline | `commit_at` moves. The mean exposure is up to 3 s longer under loss, and up to 2 s shorter without |
| `execute_at` and no risk | Can be cancelled until its last minute, and has only the rounds that fit into that minute. Pass `cancel_time: 0s` for the earlier behaviour |
| Any | `vote_by` is later without loss: a yes is accepted while a fifth of the levels fit, as under loss |
| Risk and deadline, under loss, with a group that spans many towers | Relays report through a root sooner, which takes less of their capacity |
| With a slow member or relay | Only groups that include it get longer plans, and new routes avoid a lost or slow relay |

# The centre's database

## The problem

90 days are 108 million decisions and 2.4 billion memberships. The centre must start in 2 s, store 300 decisions a second,
and find one station's 13,500 decisions of a day in under a second.

## Choices

- **Pebble with its own log.** Stations avoid that log, because a flipped bit can silently drop confirmed batches. Here each
  station's position is in the same batch as its entries, so whatever is dropped is sent again.
- **One value for each decision**, rewritten by each member's entry. A key for each member would make writes cheaper, and
  every listing 22 times longer. Not built.
- **The index by member is day, station, millisecond.** With the day first, compaction leaves earlier days alone and retention
  is one range deletion. The millisecond replaces the ID, whose 6 random bytes do not compress. In all a decision takes 312 bytes.

## Measurements

10 million generated decisions with members drawn from all 2,000 stations, which is the worst case for locality. The page
cache was emptied before each start, and the machine was busy with other tests. A time is the worst of 3 to 5, and a rate is one run.

| Change | Before | After |
|---|---|---|
| 32 readers with one iterator each, in place of an iterator for each lookup and 16 at a time | 1.12, 1.15, 0.94 s for a day | 0.92, 0.60, 0.64 s |
| A memtable of 4 MB in place of 16 MB | 3.0 s for the first start after the bulk load | 0.33 s after a kill in a storm |
| Comparing summaries, not their encodings, to skip unchanged ones | 1,640 decisions a second | 1,890 |

The two starts are not the same experiment: the first had the bulk load's last log to replay, at a low priority. Any start
with an empty log takes 20 to 40 ms.

Exporting that day took 1.7 s with a cold cache and 1.2 s with a warm one. Most of it was formatting 600,000 times and names
on one core. Blocks of 64 decisions are now formatted in parallel while the next are read: 1.1 to 1.3 s and 0.6 to 0.9 s on 4
busy cores. `BenchmarkExport` went from 0.95 s on 2 cores to 0.57 s on 4, so those two runs do not isolate the change.

## After the alarm history and the timers

Generated data on 2 cores of a busy AMD EPYC virtual machine. Release 0.2.0 and the new code ran alternately.

| Benchmark | 0.2.0 | New |
|---|---|---|
| `Storm`, decisions a second | 1,616, 1,497, 1,517 | 1,115, 1,107, 1,111 |
| `Storm`, once timers, alarms and events use a view without the members' states | 1,767, 1,390, 1,598 | 1,494, 1,374, 1,562 |
| `Export` as CSV, warm cache | 0.75, 0.61, 0.62 s | 0.75, 0.85, 0.89 s |

Each stored entry built six views, and each copied all the members' states to fill in the votes that GO proves. The slower export was not profiled.

With 10 million decisions one takes 307 bytes. With a cold cache, the worst of 15 starts took 0.02 s, and the worst search for a station's day
0.70 s. Of the 5 just after the bulk load, the worst took 2.2 s and 1.2 s. `BenchmarkPage`, worst of 30: an alarm in 1.5 s, a decision in 0.2 s,
a station's list in 0.1 s, and no task over 0.12 s. That benchmark had stopped working, because its failed member reported `switched`.

## Memory

Real processes for 62 minutes: 24 stations, 50 decisions a second of 3 to 10 members, 10% loss, 62 switch failures and 13 kills. The centre
stored 185,975 decisions and 1,414 alarms, with none missing. One client followed the events, and another fetched lists like the page's, and
the metrics, every second. RSS was sampled every 30 s. The live heap is the least that `GODEBUG=gctrace=1` showed. The build used cgo.

| Minutes | 5 to 10 | 15 to 20 | 25 to 30 | 35 to 40 | 45 to 50 | 55 to 60 |
|---|---|---|---|---|---|---|
| RSS, MiB | 108 to 115 | 112 to 119 | 117 to 125 | 124 to 140 | 140 to 146 | 128 to 145 |
| Live heap, MiB | 29 | 29 | 30 | 31 | 31 | 30 |

The heap stops growing after 4 minutes, when the ring of 32,768 events is full. RSS is level from about minute 40, but that is not its limit:
the hour's 38 MB on disk cannot fill the block cache of 128 MiB.

A second run therefore put the same load on a centre with 10 million decisions, and exported 73 days of single stations in 7.5 minutes.
It used the static build, as released. There the cache is on the Go heap, so the garbage collector's headroom doubles it. From the third
minute on, the heap after a collection was 237 to 268 MiB and RSS 528 to 589 MiB, with a peak of 609 MiB.

## Filtered lists

A list with `outcome`, `group`, `execution` or `confirmation` read every summary: 52 s for 4 million decisions and no match, on 4e98aa9. 90 days would take about 23 minutes.

| Option | Result |
|---|---|
| Pebble's block property filters | Not built. A skipped block can expose an older version of a rewritten summary |
| One marker for each state and minute | Not built. A minute of a storm has 18,000 decisions, so 100 rare matches would still read 2 million |
| One index for each field | Not built. It takes four entries for each decision, and intersections for two filters |
| **One entry for each decision: day, the four fields, ID** | Built. A day has few distinct states, so a cursor enumerates them and merges those that match. It replaces the index of pending decisions |

The clock moves a view from `pending` over `recovering` to `unknown` with no write. The entry therefore holds the view from before any of the decision's times, and a filter also
reads the earlier states. `pending` and `scheduled` read only the last hour, the longest deadline. With a member, the two indexes skip each other forward by creation time.
After an upgrade, summaries that are not yet indexed all count as candidates, so a list is slow but whole.

`BenchmarkFilteredList`, 4 million generated decisions with 2% NO-GO, cold cache, the first 256 results, worst of 3, on a machine with a load near 30:

| Filter | Time |
|---|---|
| `split`, no match | 0.004 s |
| `split` and a member, no match | 0.015 s |
| `no_go` | 0.022 s |
| `go` and a member | 0.042 s |
| `no_go` and a member | 0.125 s |

A filter with no match costs a few seeks for each day and state, so 90 days should take about 0.1 s. That size was not generated.

## Group commit of opening calls

An opening call binds its key, stores the member's reply and binds the key to the decision. Each binding syncs pebble's log and the operation log, and all five syncs held the write lock,
so the disk's sync rate divided by five was the limit. Calls now add their changes to one transaction while the previous one syncs. No sync was removed from a single call:
the first binding must precede the request to the member, and the second the answer.

Real processes, 80 stations and a centre on one ext4 disk, 3,000 calls at 300 a second for groups of 5, old and new alternately, with a load of 28 to 50 from other work. Every call succeeded.

| | Median | 99th percentile |
|---|---|---|
| 742104a | 3.26, 4.22, 5.58 s | 5.26, 6.49, 7.94 s |
| Group commit | 0.45, 0.51, 0.46 s | 0.50, 0.81, 0.69 s |

A transaction can now hold several operations, so the restore after a damaged log writes those of one sequence number in one batch. One at a time, a crash between two would have lost the second.

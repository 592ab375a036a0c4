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

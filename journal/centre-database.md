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

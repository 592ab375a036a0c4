# Recording and checking a run

**Problem.** A storm gives 4 million history entries, and the 20,000-station run 40 million. They arrive from parallel
shards or from up to 1,000 files, ordered only for each station. The check has to be cheap enough to run after every
simulation, and must never take a gap in the record for a kept promise.

All figures are from a synthetic storm history (`BenchmarkStormFile`, `BenchmarkCheckStorm`) on a shared Xeon machine.

## Reduce first, judge last

A checker that judges as it reads needs a global order, so a k-way merge of 1,000 files, and it cannot know yet whether a
fault excuses what it sees. Instead each member of each decision is reduced to 48 bytes of first occurrences (knew, YES
accepted, result, execute). Anything unusual goes into a list of notes on the decision. Rules run at the end, against a
timeline of faults for each station. The sorted merge was not built.

Result: 68 MB of live heap and 0.3 s of judging for the storm; 662 MB and 3.2 s for ten times that.

## JSON library

One run each, side by side, 4 million lines through zstd. Writing includes about 2 s of generating the entries.

| Library | Write | Read |
|---|---|---|
| `encoding/json` | 10.8 s | 19.1 s |
| `segmentio/encoding` | 6.6 s | 9.4 s (measured earlier, on 4 cores) |
| `segmentio/encoding`, with the time as a plain integer | 6.5 s | 7.9 s |
| `goccy/go-json` | 7.0 s | 4.5 s |

Wrong guess: segmentio was chosen first as a drop-in replacement. It is not one: it writes `time.Duration` as a string such
as `"22.856149867s"`. The round-trip test passed, and only `time.ParseDuration` in a CPU profile showed it. A test now
pins the bytes of the format. goccy writes what the standard library does, and 360,000 fuzz inputs found no crash in it.
A hand-written parser was not tried: reading a file is not on the path of `sim`, which feeds the checker from memory.

## The split test

The planner gives each decision its own bound, so the count of splits is Poisson-binomial. Its exact tail costs decisions
times splits. A Chernoff bound is valid but loose: for 100 decisions at 1/50, 12 splits get 1e-5 and pass, where the
binomial tail is below 1e-6. Hoeffding's comparison with the binomial of the same mean is valid from 1 above the mean, and
exact when all bounds are equal. A property test compares it with the exact distribution.

## What the record cannot show

- Counting a member with no known outcome as NO-GO invents splits whenever a machine's disk is replaced from outside.
  Counting it as agreeing hides them. It is reported as a third state, with the verdict for the worst case.
- The first version treated a host as unrecorded from the end of its part to the start of its next. That excused a GO
  opened while a member had no power, and made every such decision undetermined. The gap now ends at the power loss.
- The first version took any YES that was sent as consent. One that the station refused as too late is now none.
- The first 20 simulated seeds of a mix of process faults showed three false alarms. An opening call that waited for a
  paused initiator was dated from its submission, so a disk lost in between seemed to be this decision's. A decision that
  existed only on its initiator's lost disk seemed unrequested. And `unsaved` for a recovered outcome on a full disk seemed
  a lost outcome. Each is now a test.

## Crashed hosts

A crash takes the last second of a host's history, and a replaced machine takes its disks. The rehearsal had 8 hosts of 8
stations on one machine, real processes and 60 s of load, with two power losses, a pause, a partition, a slow disk and a replacement.

| Change | Undetermined decisions |
|---|---|
| None. The replaced host's history and disks were lost, and one host stayed down unread | 82 of 472 |
| A host records its disks when it rejoins, or with `--read-disks`, and lists the opening calls that its history lacks | 1 of 472 |
| The read of the disks ends the gap in the history, in place of the declared time plus 2 s | 0 of 472, and 0 of 502 with another seed |

Syncing the history before each call was not built: on a slow disk it would delay the load that it measures. Sending the
history to another host was not built either, since the disks, not the history, decide whether a lost member had GO.

The disks are read from a copy. Opening the original would recover its log, and the station would no longer meet the crash.

# A damaged manifest hid the tables, and a compaction then panicked

**Symptom.** In one CI run the store's test binary died in a compaction of pebble. Only the last frames of the stack were kept.

**Wrong guesses.** Damaged and truncated tables, and a read error at each operation of a compaction: none panicked. 24 loops of the whole
package did not repeat it either.

**How it was found.** The stack named goroutine 26095 and job 4. Printing goroutine numbers during a run placed that in `TestArchiveDamageIsNeverServed`, and job 4 is
the compaction after a database's first flush. That test alone with `GOGC=10` panicked in 4 of 8 loops of 1 to 2 minutes: "j#365,SET and j#365,SET out of order".

**Cause.** A manifest starts with a record that lists the tables. The last sequence number is only in the records after it. Pebble takes damage in the second for a torn
write, and opens with the tables and a counter that is reset. Their keys are then invisible, new writes get their numbers again, and the next compaction meets two equal keys.
A station usually noticed that its archive lacked the last frame. It did not if its log had no checkpoint since, and the test then needed the maintenance tick to fall into one of a few opens.
A centre whose own log was empty would have started as new, by reading.

**Fix.** `kv.Open` refuses a database in which a table has a sequence number that is yet to be assigned. That holds whatever reset the counter.
Repairing the number would need pebble's internal encoding of the manifest, and other damage to a manifest is refused too.

**The same kind.** `pebble.Open` lists the directory after it has replayed its log, when a compaction may run. If that failed it freed the caches under the compaction, which
ended a centre with a division by zero. The fence now hides that error as it does those of writes. A station's manual compaction now also ends at a failure, as the centre's did.

**Tests.** `TestTruncatedManifestNeverHidesATable` and `TestFailedOpenLeavesNoCompactionRunning` fail without their fixes.
`TestArchiveDamageIsNeverServed` also failed when the tick sampled the clock, since it compared `MaxWallTime`. It now reads with `ScanSpan`, which leaves that field out.

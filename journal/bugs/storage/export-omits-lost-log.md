# After the loss of the log, an export lacked decisions and exited with 0

**Found by.** An independent model's test of dbb088a, on real processes.

**Symptom.** A damaged log was moved away, as the docs say. The finished decisions that it held, and that were over 10 minutes old, were in no list or export, and nothing said so.

**Cause.** The catch-up lists only recent decisions and open alarms. Only a dropped block of the archive recorded a lost range.

**Fix.** A directory with an identity and no log proves a loss, which a first start or a new station cannot imitate. Before it creates the empty log, the store saves the range in `LOST_LOGS`, and `CheckSpan` reports it.
The range starts 26 hours before the newest archived decision, since an open alarm keeps a record in the log for a day, but not before the directory's first use. It ends where the catch-up starts.

The archive's own lost spans were not used. A read of an absent ID fails inside them, so neither the catch-up nor `get` could fetch a decision there.

**Cost.** An export that overlaps the range fails until retention has passed it, even if the log held nothing, or `get` has fetched it all. A controller that also lacks `state.json`, within 25 hours, logs an `ALARM`.

**Tests.** `TestLostLogMakesItsTimeRangeIncomplete`, `TestLostLogOfOnlyRecentDecisionsLeavesHistoryComplete`, `TestUnreadableLostLogsFileMakesHistoryIncomplete`.

A replaced disk or a restored copy has no such proof of its own, and [asks the other nodes](export-at-replaced-disk-lacks-decisions.md).

# An export on a replaced disk succeeds before the check has asked the holder

**Found by.** An independent model's test of e5698e4, on real processes.

**Symptom.** In a large fleet in which no centre answers, an export just after a disk replacement lacks a decision and exits with 0, although its holder is up. The same export fails once the check has reached that holder.

**Cause.** Without proof of a loss, an export waits 4 s, in which at most 80 nodes are asked. A node that has yet to be asked counts as silent.
The first version failed such an export, and also [every export of a new station](bug-export-at-replaced-disk-lacks-decisions.md) among many silent ones.

**Not fixed.** It was found at the end of the last session.

**Fix to try.** Fail the export until each node has been asked once since the start. A new station's exports would fail for that time too, which is at least 100 s in a fleet of 2,000 with no centre.

**Test.** `TestKnownIssueExportSucceedsBeforeTheHolderIsAsked`.

# A copy over the log that set no times went undetected

**Found by.** An independent model's test before 5ae720cf, on ext4 with inodes of 128 bytes. It was a known issue.

**Symptom.** After `cp -r backup/log data/`, the station took its log for intact, with the effects of a rollback. I found two twins on any file system:
with `LAST_WRITE` deleted, and with the marker set back by a power loss.

**Cause.** Times that look like a write counted as proof. Only a marker that was ahead spoke against them, the marker needed birth times, and canaries were reserved only with a marker.

**Fix.** An intact log needs evidence.

- Canaries are reserved before the marker, whether or not that succeeds, and the marker notes them. A noted canary that is missing shows a restore.
- From format 5 on, a log with neither a marker nor canaries counts as restored.
- Without birth times, the marker uses inode numbers.

**Failed attempts.** The second rule first took a directory that had just been migrated, and then a read-only one of an earlier format, for restored. Existing tests caught both.

**Cost.** On a file system without birth times, the first start after the upgrade counts as a restore. So does every start on one with neither `RENAME_EXCHANGE` nor `FIEMAP`, and
the next start after a tool that frees blocks beyond the end of a file. Each start syncs both segments.

**Open.** A tool that does not truncate, with a backup from the last seconds before a power loss, leaves the marker and the canaries as that power loss would have at the backup's frame.
Only a second sync in every write could tell those apart, which would lengthen each level and double the wear. Not built.
`TestKnownIssueOverwriteWithoutTruncationAfterAPowerLossIsUndetected` shows it.

**Tests.** `TestCopyOfTheLogIsARestoreWithoutAMarker`, `TestCopyThatSetsNoTimesIsARestoreWhateverHappensToTheMarker`. I also ran the store's tests of restores on a real ext4 with inodes of 128 bytes. All passed but two cases that delete the marker and rely on file times, which there have whole seconds.

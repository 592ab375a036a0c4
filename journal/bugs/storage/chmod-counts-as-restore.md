# `chmod` of `IDENTITY` made a station skip a saved GO

The note of a stop, and the boot ID, have been replaced by [a canary](chown-after-power-loss.md), which also covers a power loss.

**Found by.** The project's own documents admitted it, and an independent model listed it.

**Cause.** The fingerprint had that file's change time, which is the only sign of a copy made in place with preserved times.

**Fix.** It also has the modification time. That suffices if the last change of each log segment was a write, which such a copy rules out.

**`chown -R`** still counted as a restore: it leaves the same content, inodes and times as `cp -p` of a backup over the same files. The one thing that no copy brings back is an inode.
So each write of the log replaced the empty file `LAST_WRITE`, whose modification time held a digest of its own inode and birth time, the frame's number and the boot ID.
If that matched, the log had every confirmed frame. [A counter](copy-fails-on-write-marker.md) has since taken that file's place. `TestRecursiveChownIsNoRestore` and `TestCopyOverTheSameFilesIsARestore` show both sides.

- A new marker at each start misses a backup that was taken while the station ran.
- A symbolic link as a sentinel misses `rsync --inplace`, and a copy of the log alone.
- A frame number in a file's name is cheaper, but a copy of a running station would fail on the vanished name.

At first the marker could only clear a suspicion. An independent model then restored with `rsync -a --inplace`, which leaves `IDENTITY` alone, and got `execute` twice. The first test had hidden that by a `chown -R` after each copy.
A marker that is ahead of the log, or is another inode's, now counts as a restore. So does a log segment whose last change was no write, unless the marker is current. A marker that lags shows nothing, since it is not synced.
A copy of the log alone that does not preserve times looks like a block-level rollback only if a power loss has set the marker back as far.

The file cost each write a create and a rename: 0.19 ms at the median beside a sync of 1.2 ms, on ext4 with no journal. At a load average of 100, three alternating runs of `BenchmarkWrite/calm` took
0.77 to 0.83 ms of CPU a write before and 1.1 to 2.0 ms after, and a median of 1.4 to 2.2 ms before and 2.3 to 4.3 ms after.

**Bugs that the marker caused,** found by an independent model. ea77f21 has the same disk format and writes without replacing the marker, so a restore after a return to that build went
undetected. Every change now has a flag that this build does not know, so it refuses the log (`TestBuildWithoutTheMarkerCannotReadAChange`).

**A reboot.** The marker is not synced, so it proved nothing in a later boot, and `chown -R` with any reboot counted as a restore. A station that stops now notes its last frame in `LAST_WRITE/SCOPE`,
with a digest of the marker's inodes. That needs no sync, since its loss only proves less. A start replaces the inodes, durably, so a restored note of an earlier stop matches nothing
(`TestRecursiveChownIsNoRestore`, `TestMarkerThatAPowerLossSetsBackHidesNoRestore`).

**What remains.** After a power loss there is no such note (`TestKnownIssueRecursiveChownAfterAPowerLossCountsAsRestore`). In one run the power fails while the station is idle, and `chown -R` follows.
In the other a backup is taken then, the station votes, the power fails before the marker is on disk, and the backup is copied over the files. Only a second sync before a write is confirmed tells them apart.
That would double the disk's part of every level, or of each write after an idle time, to spare a station one safe refusal. It was not built.

An earlier release leaves no marker, so a `chmod` of its log counts as a restore at the upgrade, as an independent model's test of 620dbf9 showed. [No fix exists](../../decisions/undetectable-faults.md#disks):
`cp -a` of a backup's log leaves the same files and times (`TestWithoutAMarkerTheTimesOfTheLogDecide`). The safe reading is kept, and after the documented drain no decision is open.

**Test.** `TestChangedAttributesOfIdentityAreNoRestore` covers the rule of the times, and so now runs across a power loss. Its copy restores the current content, which the marker rightly accepts.

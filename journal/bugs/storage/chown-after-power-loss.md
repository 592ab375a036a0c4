# `chown -R` after a power loss counted as a restore

**Symptom.** After a power loss and `chown -R`, a station took its intact disk for a restored copy, and executed no open decision.

**Cause.** The [write marker](chmod-counts-as-restore.md) is not synced, so after a power loss it could not show the log to be current. The files' times
then decided, and those are the same after `chown -R` and after `cp -a` over the files.

**Wrong guess.** That entry says that only a second sync can tell the two apart. It looked for state that proves the log current. State that a copy
destroys serves as well, and needs no update.

**Fix.** Each log segment has a block reserved 1 GiB beyond its end (`fallocate` with `FALLOC_FL_KEEP_SIZE`), which `FIEMAP` finds. No copy holds it, and
truncation frees it, even to the same size. With both canaries, and a marker that is not ahead of it, the log is current whatever its times. So
the boot ID and the note at a stop are gone. A start still reads the note of disk format 4, which has no canaries.

Each of these restored a backup over the files, with the marker current and with the marker set back to the backup's frame. All 30 runs were detected:

| Tool | File systems |
|---|---|
| `cp -a`, `tar --overwrite`, `rsync -a --inplace` with and without delta transfer, restic 0.14 | ext4, XFS, Btrfs |

| Rejected | Why |
|---|---|
| The canary alone, with no marker | It would remove about 280 lines and a rename from each write. But a tool that overwrites without truncating, such as `dd conv=notrunc`, would go undetected, and with it a second `execute` |
| The same with a second canary, an unwritten page inside the file | It covers such a tool, but a missing canary must then count as a restore. Defragmentation, or ext4 zeroing a small unwritten extent, could make an intact station distrust its disk, and a file system without `FIEMAP` would lose detection. Not built |
| Updating the marker once a second | Setting it takes up to 11 renames, so at 20 syncs a second it saves about half, and it passes through values that show a restore. Not built |

**Cost.** Two `ioctl` calls at each start. On a file system without `FIEMAP`, such as tmpfs, `chown -R` now counts as a restore after a stop too. The rename on each write remains.

**What remains.** A tool that sets times and does not truncate goes undetected if a power loss has also set the marker back to the backup's frame. That needs a backup from
the last seconds before the power loss.

**Tests.** `TestRecursiveChownIsNoRestore`, `TestRecursiveChownAtAnUpgradeIsNoRestore`, `TestCopyOverTheSameFilesIsARestore`, `TestMarkerThatAPowerLossSetsBackHidesNoRestore`.

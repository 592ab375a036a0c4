# A copy of a running station failed on the write marker

**Found by.** An independent model's test on real processes. No release had it.

**Symptom.** `cp -a` of a busy station exited with 1 in 11 of 500 runs: "cannot stat 'LAST_WRITE.draft'".

**Cause.** Each write made [a new inode](chmod-counts-as-restore.md), and a new inode needs a name that later vanishes.

**Fix.** The marker needs state that `chown -R` leaves alone and no copy can set. The assignment of existing inodes to existing names is such state too. `LAST_WRITE/` has 12 empty directories, whose
479,001,600 orders count the frames. In the Steinhaus-Johnson-Trotter order each step is one `RENAME_EXCHANGE`, so a write creates and removes nothing, and needs no free space.
Unlike a time, the counter survives a restore over the files, so one that is ahead of the log shows a restore in a later boot too. `cp -r` of the log alone, with a reboot, had gone undetected.

| Rejected | Why |
|---|---|
| Regular files in place of the directories | `cp` fails on a file that is replaced between its `stat` and its `open` |
| A counter in `/dev/shm` | A container can lose it, and after a change of user it cannot be replaced |
| A new inode only at each stop | `chown -R` after a crash of the process would count as a restore again |

**A bug that the counter caused,** found by an independent model. It first identified the directories by inode number. On overlayfs with layers on two file systems that changes at a remount, so an intact disk counted as a restore.
They are now identified by birth time alone, and are created a clock tick apart where they would share one (`TestMarkerIsOrderedByDistinctBirthTimes`).
The same model found that a start on a full disk, which cannot create directories, left no marker for an hour. The first write now takes over the existing ones (`TestMarkerThatCannotBeReplacedHidesNoRestore`).
After one run as root the station's user could not empty the marker, and confirmed no write; it now moves it aside (`TestMarkerOfAnotherUserStopsNoWrite`).
A restore that dropped empty directories erased the evidence; `SCOPE` without them now shows a restore.

**Cost.** Twelve directories, and two more syncs and up to 12 ticks at each start. In three alternating runs of `BenchmarkWrite/calm` at a load average of 65, a write took 1.5 to 1.7 ms of CPU before and 1.2 to 1.3 ms after.
The first start ignores the file of an earlier build, and goes by the times. That build cannot replace the directory, and so confirms no write.

On a busy station 500 runs each of `cp -a`, `cp -r`, `chown -R` and `chmod -R` succeeded. `tar` still reports files that change as it reads them, the log among them, and the archive can delete a table during any copy.

**Tests.** `TestWritesCreateAndRemoveNoName`, `TestCopyOverTheSameFilesIsARestore`, `TestSuccessivePermutationsDifferByOneSwap`.

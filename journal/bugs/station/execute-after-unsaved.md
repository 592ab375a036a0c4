# A restart forgot the alarms of a faulty disk

**Found by.** An independent model's test of the fixes for restarts.

**Symptom.** A station that had reported `unsaved` executed after a restart inside the window. One that had shown `failed` during a stalled sync showed `unconfirmed` after a crash.

**Cause.** Both alarms are shown although the disk cannot save them, and were then in the process's memory alone.

**Fix.** The engine hands them to the daemon, which writes them to a file in `/dev/shm` before any client sees them. The next process adds them to its records and saves them. The file goes once the writer is idle.
A GO after `unsaved` is `missed`.

**Attempts and alternatives.** This was first taken for a limit, since the disk is the same as after a sync that returned. That overlooked memory that outlasts a process.
Delaying `unsaved` until the window ends would leave no answer at the deadline, and withholding `failed` would let a faulty disk silence it. Refusing every execution after a restart at level K would let a plain crash split a group.
A file in the data directory can stall or fail with it.

**What remains.** A reboot [loses the file](../../decisions/undetectable-faults.md).

**Cost.** One write to memory for each such alarm. The restarted station does not switch, even if the others do.

**Tests.** `TestRestartInsideWindowNeverExecutesAfterUnsaved`, `TestCrashDuringStalledSyncKeepsFailed`, `TestFailedAlarmOnAFullDiskOutlastsTheProcess`, `TestMemberRestoresFailedAfterRebootDuringStalledSync`.

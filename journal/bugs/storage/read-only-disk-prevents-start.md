# A read-only file system prevented the start

**Found by.** An independent model's test of f96d07f.

**Symptom.** A station whose file system had become read-only did not start, so its history was unreadable.

**Cause.** The start opened the lock file and the log for writing, and any error was fatal. Only the archive had a read-only mode, for a full disk.

**Fix.** If the lock fails with `EROFS`, the store wraps the file system in `readOnlyFS`. That takes a shared lock, opens the log for reading and refuses every change.
The station is not ready, and serves its history. Formats 1 to 3 are read without their migration. Format 1 came later, and is shown by `TestReadOnlyFormat1KeepsHistoryReadable`.

**Cost.** After a remount the station needs a restart, because a shared lock does not exclude a second process. Nothing was measured.

**Test.** `TestReadOnlyFileSystemKeepsHistoryReadable`, which fails without the fallback. The original case passes on real processes.

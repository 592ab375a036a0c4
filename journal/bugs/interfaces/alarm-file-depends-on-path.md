# A station executed after `unsaved` if its path was spelled differently

**Found by.** An independent model's test on real processes. No release had the file.

**Symptom.** A station that was started with `-c node.yaml`, and restarted with the absolute path, issued `execute` after `unsaved`. So did one whose namesake in another fleet on the machine restarted.

**Cause.** The name of its file in `/dev/shm` came from `data_directory` as written, which may be relative.

**Fix.** It comes from the absolute path, with symbolic links resolved. That costs nothing.

**Test.** `TestUnsavedAlarmFileFollowsTheDirectoryAndNotItsPath`.

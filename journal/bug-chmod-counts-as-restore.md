# `chmod` of `IDENTITY` made a station skip a saved GO

**Found by.** The project's own documents admitted it, and an independent model listed it.

**Cause.** The fingerprint had that file's change time, which is the only sign of a copy made in place with preserved times.

**Fix.** It also has the modification time. That suffices if the last change of each log segment was a write, which such a copy rules out.

**What remains.** `chown -R` counts as a restore (`TestKnownIssueRecursiveChownCountsAsRestore`). Two runs leave the identity file and the log with the same content, inodes and times.
In one the station stops, and `chown -R` follows. In the other a backup is taken at that moment, the station goes on to vote, and `cp -p` puts the backup over the same files. Trusting the second would forget a vote.

A block-level rollback inside the window leaves the disk of a crash before the execution, so `execute` is repeated under the same event ID (`TestKnownIssueRollbackInsideWindowRepeatsExecute`).
Members that already hold the result could stop some of those repeats. That was not built.

**Cost.** None. **Test.** `TestChangedAttributesOfIdentityAreNoRestore`.

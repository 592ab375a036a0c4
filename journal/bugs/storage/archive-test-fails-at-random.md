# A test of stalled archive reads failed at random

Found by an independent model's test of f96d07f: `TestStalledArchiveReadStopsOnlyTheRequestsThatNeedIt` failed in 1 of 25 runs of its package.
On a loaded machine with `GOMAXPROCS` 1 or 2 it failed in 5 of 48 runs, with "16400 finished records wait for the archive".

**Cause.** Its set-up wrote 4,000 records, closed the store and repeated that, without waiting for the archiver. An archiver that got no
processor before each `Close` never ran, and the store rightly refused records beyond its limit.

**Fix.** `seedArchive` waits for a table after each batch, writes 6,000 records in all, and asserts that the oldest come from the archive.
The test's body is unchanged. It then passed 96 of 96 such runs.

**Failed attempt.** Waiting only for the first table, with a restart after each batch, left the oldest records in the log.

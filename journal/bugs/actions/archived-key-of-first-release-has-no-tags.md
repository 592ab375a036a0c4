# A key that the first release had archived switched again at another member

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** Two independent models' tests of ea77f21, after a direct upgrade from disk format 1.

**Cause.** Only the migration from formats 2 and 3 indexed the archive's tags. The test's records of format 1 were also still in its log.

**Fix.** The archive has a key that says that its tags are complete, and each opening for writes indexes an archive that lacks it. That also repairs a directory that ea77f21 has migrated.

A later independent model showed that a full disk left the archive read-only, with an incomplete index that still answered. Such an archive now reads every record for a tag.

**Cost.** One more scan of the archive at the first start, also for a directory of ea77f21. Until the index can be written, each lookup of a tag is such a scan.

**Test.** `TestArchiveThatAMigrationLeftWithoutTagsIsIndexed`.

The indexing at first made a damaged block that could not be repaired leave the archive read-only: `TestDamageThatCannotBeRepairedLeavesTheArchiveWritable`.

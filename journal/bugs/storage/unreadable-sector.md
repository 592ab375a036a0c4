# An unreadable sector failed a centre's transactions for good

**Symptom.** A centre with one unreadable sector stayed ready while it logged that it could not store reports. At a station, each scan that reached the sector failed.

**Cause.** Both handle a block with a wrong checksum, and [took a read error for one that may pass](damaged-archive-block.md). A bad sector gives `EIO` each time.

**Options.** Counting the error as a fault makes the centre unready, and still stores nothing. Counting every `EIO` as damage would let a brief fault of the whole disk cost an archive.

**Fix.** A page of a table reads as zeros if it fails three times, and a manifest can be read past the page cache in between. The checksums then report it as any other damage.
A disk that fails in time with those three reads still looks damaged. A station keeps the table as `DAMAGED-*.sst` for that reason too.

**Tests.** `TestUnreadableSectorCostsOnlyItsBlocks`, `TestDamagedTableFailsOnlyTheReadsThatNeedIt/unreadable_sector` and `TestReadErrorThatPassesIsNoDamage`, all with injected errors.

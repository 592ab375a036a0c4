# One damaged block cost far more than its decisions

**Found by.** An independent model's test of f96d07f.

**Symptom.** One flipped bit prevented the start or the upgrade, or hid 155 intact decisions from exports.

**Cause.** The start, the migration and each batch of a list ended at the first error.

**Options.** Skipping the block in each scan was not built. A block that spans the end of the records fails every later read in every table, and pebble cannot compact it.

**Fix.** At the first damage the store copies what each table can still read to a temporary database, rebuilds the indexes, and replaces the whole archive in one ingestion.
It keeps the range of IDs that the block covered, so that a lost record is an error and never an absent one.

**A bug that the fix caused.** A later independent model damaged a table's footer, and the repair deleted that table with its intact blocks. The file is now kept, and a repair writes small tables.

**Tables without their metadata.** The salvage used the table's index, so damage to the index or the footer still cost the whole table, and a truncated table prevented the start.
It now finds each data block by its checksum, and reads no metadata. That ties it to pebble's table format, which is pinned. `TestDamagedTableMetadataCostsNoRecord`,
`TestDamagedFooterAndDataBlockCostOnlyThatBlock` and `TestTruncatedTableKeepsItsIntactBlocks` failed before. `TestArchiveDamageIsNeverServed` now also counts damage that a repair found at no loss.

**A lead, not reproduced.** Damage in the last minute of the archive once kept a station of f96d07f unready. With one bit flipped at each of four offsets of a table of 120 decisions
of the last minute, a real station was ready within 3.3 s, and completed new decisions as initiator and as member. The first scan of recent IDs now repairs the archive instead of failing.

**Cost.** A repair needs space for two copies of the archive, and holds up archiving and the read that found the damage. Its time was not measured.
A read error of the device was not treated as damage, since it may pass. [A lasting one now is](unreadable-sector.md).

**Tests.** `TestDamagedBlockCostsOnlyItsRecords`, `TestDamagedBlockDoesNotStopMigration`. `TestArchiveDamageIsNeverServed` expected a prefix of the records and an error. It now
expects a subset and an error, that a data block costs at most 50, that the file is kept, and that no lost record reads as absent.

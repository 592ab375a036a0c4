# One damaged block cost far more than its decisions

**Found by.** An independent model's test of f96d07f.

**Symptom.** One flipped bit prevented the start or the upgrade, or hid 155 intact decisions from exports.

**Cause.** The start, the migration and each batch of a list ended at the first error.

**Options.** Skipping the block in each scan was not built. A block that spans the end of the records fails every later read in every table, and pebble cannot compact it.

**Fix.** At the first damage the store copies what each table can still read to a temporary database, rebuilds the indexes, and replaces the whole archive in one ingestion.
It keeps the range of IDs that the block covered, so that a lost record is an error and never an absent one.

**A bug that the fix caused.** A later independent model damaged a table's footer, and the repair deleted that table with its intact blocks. The file is now kept, and a repair writes small tables.
Reading blocks without the table's metadata was not built, so the station still cannot serve them (`TestKnownIssueDamagedFooterCostsWholeTable`).

**Cost.** A repair needs space for two copies of the archive, and holds up archiving and the read that found the damage. Its time was not measured.
A read error of the device is not treated as damage, since it may pass.

**Tests.** `TestDamagedBlockCostsOnlyItsRecords`, `TestDamagedBlockDoesNotStopMigration`. `TestArchiveDamageIsNeverServed` expected a prefix of the records and an error. It now
expects a subset and an error, that a data block costs at most 50, that the file is kept, and that no lost record reads as absent.

# The repair of one damaged block dropped intact ones

**Found by.** `TestDamagedBlockCostsOnlyItsRecords`, on a slow run whose archive had another uptime in its records, and so other bytes.

**Symptom.** After one flipped bit, 65 of 300 records remained where 267 were intact. The loss was reported, and the damaged file was kept.

**Cause.** The salvage looks for the next block at every offset and every length, which compares millions of 32-bit checksums. It took a chance match for a block of metadata, and skipped its
length of up to 40 kB.

**Fix.** A match counts only if it also decodes as a data block. The search otherwise goes on with the next length, and then the next byte.

**Failed attempts.** The first failure's message ended before the difference, and 56 repetitions of the test passed, since they wrote the same bytes. Varying the uptime reproduced it at once.

**Cost.** None measured. The search now passes metadata byte by byte if a table's last keys are lost.

**Test.** `TestChanceChecksumMatchSkipsNoIntactBlock`.

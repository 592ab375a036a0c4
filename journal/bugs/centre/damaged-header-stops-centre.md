# A centre does not start if the damaged block holds its header

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** Damage to most blocks of a table fails only the reads of that block. In the block with the database's header it stops the start, so nothing can be exported before `centre/` is moved away.

**Cause.** The header has the format version, without which no other value can be read safely, and the progress of retention.

**Not fixed.** The refusal names the damage, and the stations send again what they hold.

**Fix to try.** Keep a second copy of the header at the other end of the keys, as a station does with its lost ranges.

**Test.** `TestKnownIssueDamagedHeaderBlockStopsTheCentre`.

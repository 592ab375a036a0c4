# A restored station accepted `failed` after `switched`, and a retry switched

**Found by.** An independent model's test of f96d07f.

**Symptom.** The initiator held both results of that member, and opened the retry.

**Cause.** The proof that every member had failed did not exclude members that had also reported `switched`.

**Fix.** Any known `switched` voids the proof. The restored station marks a conflicting result once a member shows it its first one.

**Attempts and alternatives.** Refusing results on a restored disk would lose true ones during an outage.

**Cost.** None.

**Test.** `TestSecondResultOnARestoredDiskIsAConflict`.

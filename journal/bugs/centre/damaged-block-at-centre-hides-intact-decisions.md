# A damaged block at a centre kept intact decisions out of every export

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** Up to 255 intact decisions before a damaged block could not be exported, whatever `--since` and `--until` were.

**Cause.** An export reads 256 decisions at a time, also beyond `--until`, and an error discarded the whole batch. A station whose archive cannot be repaired did the same.

**Fix.** A batch returns the decisions that precede its error. The export writes them, and fails only if its range reaches the damage. It costs nothing.

An export with `--member` reads through an index, and needed [its own fix](../storage/export-by-member-loses-batch-at-damaged-block.md).

**Test.** `TestExportHasEveryDecisionBeforeADamagedBlock`.

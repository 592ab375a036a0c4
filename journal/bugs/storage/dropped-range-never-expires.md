# The range of a dropped block never expired

**Found by.** An independent model's test of 74edac2.

**Symptom.** Long after retention would have deleted a dropped block's decisions, every export without `--since` still failed with their range.

**Cause.** Only the ranges of lost logs were compared with the progress of retention.

**Fix.** A dropped range ends too, once retention has deleted a later decision. It costs one read of the archive for each check that overlaps a range.

**Test.** `TestLostSpanEndsOnceRetentionHasPassedIt`.

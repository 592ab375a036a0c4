# `gonogo list` hid a dropped block, and an export named only the first

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** If a page after the first found the damage, `gonogo list` lacked decisions with no warning. With two damaged blocks, the export's error and the log named one range, so the documented recovery missed the other.

**Cause.** The command printed `incomplete` for its first page only. The store's check returned at the first overlapping span, for lost logs too.

**Fix.** The command prints each new warning. The error names up to four ranges, of which the last covers any further ones. It costs nothing.

**Tests.** `TestListWarnsOnceOfALossThatALaterPageFinds`, `TestErrorNamesEveryLostSpan`.

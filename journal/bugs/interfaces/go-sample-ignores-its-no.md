# The Go sample switched against its own interlock

**Found by.** An independent model's test of dbb088a.

**Symptom.** Compiled as printed, the sample sent its command after its interlock had said no, if the opening request had voted yes.

**Cause.** It did not declare an interlock, and its no was a conflict that it never turned into a cancellation.

**Fix.** It votes through `client.Interlocks`, which does both.

**Cost.** A program that was built on the old sample needs the same change.

**Test.** `TestGoSampleCancelsAYesThatItsInterlockRefuses`.

# A dead meter's all ones counted as -1

**Found by.** An independent model's test of the fix for [a signed -1](minus-one-and-float-bounds.md), on real processes. 5ae720cf refused the reading.

**Symptom.** A gateway reported a dead meter as all ones. The line counted as dead, and was earthed.

**Cause.** A `ready` bit of 1 counted as proof that 0xFFFF is -1.

**Fix.** A configuration is refused if a signed range includes -1 and no point tells that from all ones.

**Attempts and alternatives.** Refusing the reading would bring back the partial switch at a true -1.

**Cost.** Such a file needs one more `ready` point before the upgrade.

**Test.** `TestSignedRangeWithMinusOneNeedsAPointThatRejectsAllOnes`.

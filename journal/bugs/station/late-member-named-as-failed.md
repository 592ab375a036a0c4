# A station named a late member in `failed_by`

**Found by.** An independent model's test of ea77f21, [at a centre](../centre/late-member-resolved-without-entry.md).

**Symptom.** A member took `execute` after a pause. Until its result arrived, every station raised `failed` and said that it had not switched, although it may have.

**Cause.** Members' messages had one set for both meanings of `missed`, and no room for another.

**Fix.** A late member also enters the set of members that abstained far below the threshold. That set says nothing of a member with GO, and ea77f21 saves it and passes it on together with `missed`.
A member in both sets is `unreported`. A centre restores that mark after a disk loss.

**Cost.** Such a group raises `missed` and then `unconfirmed`, in place of `failed`. Stations of earlier versions, and all stations if the late member runs one, answer as before.

**Test.** `TestLateMemberIsUnreportedUntilItsResultArrives`.

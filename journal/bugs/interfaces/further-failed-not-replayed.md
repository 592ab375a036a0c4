# The alarm of a second failed member was lost in a replay

**Found by.** An independent model's test of dbb088a.

**Symptom.** A listener that resumed after a restart never got the `failed` of the second member.

**Cause.** The replay had one `failed`, under the ID of the first, which the listener dropped as a repeat.

**Fix.** With several members in `failed_by`, it also has one for each of them that no resolution covers.

**Cost.** A record does not say whom the first alarm named, so such a replay repeats that member under a new ID.

**Test.** `TestReplayHasTheFailedAlarmOfEachFurtherMember`.

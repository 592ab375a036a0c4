# A centre with a nearly full disk raised no `uncertain` alarm

**Found by.** An independent model's reading of dbb088a. A seeded test then showed it.

**Symptom.** A member closed without GO and could not compare outcomes, so another member may have switched. The centre listed no alarm until it had free space.

**Cause.** Such a centre takes only the entries for which `Entry.IsAlarm` holds, and an uncertain group was not among them. A member with GO hid that, since it goes on to `unconfirmed`.

**Fix.** An uncertain group at a member without GO is an alarm entry. It goes first, with its spec, as do that decision's later entries, so the alarm also ends.

**Cost.** These entries no longer wait for spare link capacity, although most such groups soon turn out unanimous. The centre still raises the alarm only after about 30 s.

**Test.** `TestNearlyFullDiskTakesAnUncertainGroupAndItsEnd`.

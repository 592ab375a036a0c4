# A repeat at a centre was `invalid` after every member had been renamed

**Found by.** An independent model's audit of 5ae720cf, and then on the virtual clock.

**Symptom.** A decision had switched, the centre had no report of it, and every member was then renamed or removed. A repeat there was `invalid`, which says that nothing switches.

**Cause.** The centre knew none of the names, so it asked no station.

**Fix.** It finds the stations in its history of names, and asks them. If all have left the fleet, the answer is `timeout`, since a removed station counts as silent.

**Cost.** A request with a caller's key that names only removed stations gets exit code 12 in place of 2, with the cause.

**What remains.** A centre whose disk is newer than the change has never seen the names, and nothing tells them from misspelt ones.

**Test.** `TestRepeatIsNotInvalidOnceEveryMemberIsRenamedOrRemoved`, which was a known issue's.

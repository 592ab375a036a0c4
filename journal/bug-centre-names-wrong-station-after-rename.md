# A centre named the wrong station after a swap of names

**Found by.** An independent model's test of ea77f21. A centre that was down during the swap, or was reloaded late, named the station that had switched in a `failed` alarm.

**Cause.** The centre dated a new name from its own start or reload.

**Fix.** It saves when each station's reported revision of the fleet file changed, and dates a new name from the last contact before that. After an outage it dates it from the last report that it had.

**Cost.** A report has no time of the change, so a decision from the same outage, or the same 15 s, but before the rename gets the new names at the centre, and keeps the old ones at its members.
Those are the names that the stations have now. The fleet file's own time was not used, since a copy can be made long before or after a reload.

**Test.** `TestCentreThatLoadsARenameLateNamesTheStationAsItsMembersDo`.

**Still open.** An independent model's test on real processes reloaded a centre only after a swap and a second, unrelated change. The centre keeps only the time of a station's latest change,
so decisions between the two keep the old names, and a `failed` alarm named the wrong station. It showed `fleet_mismatch` meanwhile. A revision is a hash, and does not say which change was the rename.
Left to try, for lack of time: date the rename from when the station left the centre's own revision. That would give the new names to decisions between an unrelated change and a later rename.
`TestKnownIssueCentreThatMissesTwoFleetChangesKeepsAnOldName` shows it.

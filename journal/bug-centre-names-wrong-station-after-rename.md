# A centre named the wrong station after a swap of names

**Found by.** An independent model's test of ea77f21. A centre that was down during the swap, or was reloaded late, named the station that had switched in a `failed` alarm.

**Cause.** The centre dated a new name from its own start or reload.

**Fix.** It saves when each station's reported revision of the fleet file changed, and dates a new name from the last contact before that. After an outage it dates it from the last report that it had.

**Cost.** A report has no time of the change, so a decision from the same outage, or the same 15 s, but before the rename gets the new names at the centre, and keeps the old ones at its members.
Those are the names that the stations have now. The fleet file's own time was not used, since a copy can be made long before or after a reload.

**Test.** `TestCentreThatLoadsARenameLateNamesTheStationAsItsMembersDo`.

# A centre named the wrong station after a swap of names

**Found by.** An independent model's test of ea77f21. A centre that was down during the swap, or was reloaded late, named the station that had switched in a `failed` alarm.

**Cause.** The centre dated a new name from its own start or reload.

**Fix.** It saves when each station's reported revision of the fleet file changed, and dates a new name from the last contact before that. After an outage it dates it from the last report that it had.

**Cost.** A report has no time of the change, so a decision from the same outage, or the same 15 s, but before the rename gets the new names at the centre, and keeps the old ones at its members.
Those are the names that the stations have now. The fleet file's own time was not used, since a copy can be made long before or after a reload.

**Test.** `TestCentreThatLoadsARenameLateNamesTheStationAsItsMembersDo`.

## Two missed changes

**Found by.** An independent model's test on real processes reloaded a centre only after a swap and a second, unrelated change. A `failed` alarm from between the two named the wrong station.

**Cause.** The centre kept only the time of a station's latest change. A revision is a digest, and does not say which change was the rename.

**Fix.** It keeps each station's changes since that station last had the centre's own revision, 16 at most, and takes the earliest that can have been the rename. Two facts rule changes out:

- A station gets a new name only at a start, so a change by a reload was not its rename.
- The centre computes the revision of the new file with the old names. The rename came after any report of that revision.

The earliest change alone would have given new names to the decisions between an unrelated change and a later rename, which were right before. A digest of the names in each report would be exact, but needs a new wire format.

**Cost.** If the station loaded an unrelated change by a restart, and the rename was not the whole of the last change, the decisions between the two have the current names at the centre.

**Tests.** `TestCentreThatMissesFleetChangesDatesARename`, of whose 17 orders 14 failed before, and `TestNewCentreWithAnOutdatedFleetFileKeepsNoOldName`.

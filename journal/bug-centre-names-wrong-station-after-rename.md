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

An independent model showed that this dated a rename back to an unrelated restart, although the centre had since been reloaded with a later file and the old names. Such a reload now makes the earlier restarts count as reloads.

**Tests.** `TestCentreThatMissesFleetChangesDatesARename`, `TestNewCentreWithAnOutdatedFleetFileKeepsNoOldName`.

**Still open.** A centre that misses a rename and its reversal never has the names between them. One that misses an unrelated change by a restart, a rename and a further change takes the first for the rename.
Those decisions have the stations' current names at the centre (`TestKnownIssueCentreThatMissesFleetChangesShowsCurrentNames`). Left to try: the names in the reports.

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

The earliest change alone would have given new names to the decisions between an unrelated change and a later rename, which were right before. A digest of the names in each report would be exact, but earlier builds reject such a report.

An independent model showed that this dated a rename back to an unrelated restart, although the centre had since been reloaded with a later file and the old names. Such a reload now makes the earlier restarts count as reloads.

**Tests.** `TestCentreThatMissesFleetChangesDatesARename`, `TestNewCentreWithAnOutdatedFleetFileKeepsNoOldName`.

## Files that the centre never had

**Found by.** An independent model's review of that fix.

**Symptom.** A centre that missed a rename and its reversal never had the names between them. One that missed an unrelated change by a restart, a rename and a further change took the first for the rename.

**Cause.** A revision shows neither the names in a file nor whether they have changed.

**Fix.** While a station reports a revision that the centre has not had, the centre asks for its name with each acknowledgement, until a report has it. An earlier build drops the request, and is never sent the answer.
The centre saves the name with that change. Once both have the same file again, it enters each such name for the time of its change. The latest name thus stays that of the centre's own file, by which operators give orders.

A station that is down or not yet restarted reports no name, so one side of a swap can be unknown. Two members would then share a name, and `resolve` could address only the first. Such a decision has the current names instead.

**Cost.** One small request and one more report for each station that loads a file before the centre does. A station of an earlier build gets that request with each acknowledgement until then.

In 600 random sequences of changes on the virtual clock, with up to 20% loss, 224 had a wrong name without the request and 9 with it. In those 9 the station had yet to load the centre's last file.

**What remains** is the cost at the top of this page: a centre that is down throughout a change gets no report of it.

**Tests.** `TestCentreLearnsTheNamesOfFleetFilesThatItNeverHad`, `TestMembersThatWouldShareAPastNameHaveTheirCurrentNames`.

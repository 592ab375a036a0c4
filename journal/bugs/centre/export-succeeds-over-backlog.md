# An export succeeded without decisions that were minutes old

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** Exit code 0 in an overload, during one station's backlog, with silent stations, and after a rollback in place.
- **Cause:** A queue did not count as a backlog, one station that was behind did not count, and silence counted as having nothing.
- **Fix and cost:** See [what a centre may lack](../../decisions/centre-coverage.md).
- **Tests:** `TestExportSucceedsUnderLoadOnlyWithEveryOldDecision`, `TestExportWaitsForTheBacklogOfOneStation`, `TestExportFailsOnlyWhileSilentStationsCanFormAGroup`, `TestExportAtARolledBackCentreFailsForStationsThatWereSilentInTheSnapshot`.

An export also succeeded without the days that a lower `retention_days` had deleted, after it was raised again. A range with `--since` in such days now fails
(`TestExportFailsForDaysThatAShorterRetentionHasDeleted`). A refill was not chosen: each rise of `retention_days` would repeat the whole history, and the stations may have deleted those days too.

A refilled centre with a longer retention than the stations' had the same gap. A station now says up to when it has deleted records that the centre may lack, and two such stations
end the history that an export can have (`TestExportFailsForDaysThatTheStationsHadDeletedBeforeARefill`).

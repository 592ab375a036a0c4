# Undoing a rename changed the names in a centre's history

**Found by.** An independent model's test on real processes. No release had it.

**Symptom.** Two names were swapped and later swapped back, while one station was down. A `failed` alarm from between the swaps then named the other station.

**Cause.** The centre [dates a rename](../centre/centre-names-wrong-station-after-rename.md) by the stations that report the new revision. The undone change restored the revision of the dead station's last report.

**Fix.** A report counts only if its revision changed after the previous rename.

**Cost.** A station that was silent across two renames does not date the second.

**Test.** `TestUndoneRenameThatAStationMissedKeepsTheNamesOfItsTime`.

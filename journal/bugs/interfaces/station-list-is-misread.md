# A station list was read as something that it did not say

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** `None` in `backup_tower` declared a link, a row after `#` stayed a station, a cut row took defaults, `Tower (backup)` was the tower, and `north.` was a second tower.
- **Cause:** Any text is a name, and any bracket in a heading was taken for a unit.
- **Fix:** Words for "none" are empty cells, and `(backup)` selects the backup column. The ambiguous forms are refused with their line.
- **Failed attempts:** Refusing every `#` and every short row also refused the name `#4: yard`, and lists that are typed without trailing commas. A `#` before a digit is now data unless the previous fleet has the name without it. Short rows are accepted if most rows are short.
- **Found later,** by another model's test of the fix: the tower `NO`, among `NW` and `SO`, was silently dropped, and `(none)` still declared a link. The first is now refused, and the second is empty.
- **Tests:** `TestStationListVariantsGiveTheSameFleet`, `TestAmbiguousStationListIsRefused`.

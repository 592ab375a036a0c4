# A restored centre was never refilled

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** After a start on an empty disk and then a restore, decisions and an open alarm stayed missing. So they did after a restore
  over a directory that was not empty.
- **Cause:** A receipt was a plain count, so the backup's high count seemed to cover the low one from the empty disk. In the second case
  pebble replayed a shortened log and then a newer one, which held current positions.
- **Fix:** A receipt has a random series, which is new each time the database opens. A disk covers only receipts of its own last two series.
  Each write also deletes a marker of the write before it, so a gap leaves two markers, and the centre refuses to start.
- **Alternatives:** Distrusting every receipt at each start is simpler, but has 2,000 stations repeat their last hour.
- **Cost:** About 4 more bytes in each report and acknowledgement, by the encoding.
- **Tests:** `TestAnyBackupIsRefilledAfterAnyOther`, `TestBackupThatIsMixedWithNewerFilesIsRefused`,
  `TestRestartOfTheCentreRepeatsNoRecord`.

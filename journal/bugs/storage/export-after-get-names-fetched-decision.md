# The first export after `get` names the decision that it has fetched

**Found by.** An independent model's test of d69f144 and e5698e4, on real processes.

**Symptom.** After a disk loss, an export names a decision that the station lacks. Once `get` has fetched it, the next export has that decision and still fails with its ID. A further export succeeds.

**Cause.** Only the holder's next page clears `HistoryGap.MissingID`, and those pages are up to 7.5 minutes apart. An export requests one, but does not wait for it while that ID is set.

**Fix.** An export waits for the pages that it has requested also while `MissingID` is set, and requests those of the holders first. A `get` of that ID lets the next export ask again at once, not after 10 s.

**Rejected.** Clearing `MissingID` at the `get`. Only the holder's page shows whether further decisions are lacking.

**Cost.** An export that fails for a lacking decision takes up to 4 s longer.

**Test.** `TestFirstExportAfterGetSucceeds`.

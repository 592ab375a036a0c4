# The first export after `get` names the decision that it has fetched

**Found by.** An independent model's test of d69f144 and e5698e4, on real processes.

**Symptom.** After a disk loss, an export names a decision that the station lacks. Once `get` has fetched it, the next export has that decision and still fails with its ID. A further export succeeds.

**Cause.** Only the holder's next page clears `HistoryGap.MissingID`, and those pages are up to 7.5 minutes apart. An export requests one, but does not wait for it while that ID is set.

**Not fixed.** It was found at the end of the last session.

**Fix to try.** Let an export wait for the pages that it has requested, also while `MissingID` is set.

**Test.** `TestKnownIssueFirstExportAfterGetNamesTheFetchedDecision`.

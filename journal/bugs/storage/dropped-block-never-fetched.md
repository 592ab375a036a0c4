# A station never fetched the decisions of a dropped block

**Found by.** The check of the promises, on real processes.

**Symptom.** After a damaged block of the archive was dropped, `get` stayed `unavailable` for the decisions of that time, although other nodes had them.

**Cause.** Recovery fetches a record that a read finds absent. In the span of a dropped block that read fails.

**Fix.** Recovery alone takes that error as absence. A record that it then fetches counts as one from before a disk loss, so its outcome comes only from proof and it never executes. All other callers still get the error until the record is back.

**Rejected.** Declaring a disk loss up to the end of the span would distrust the open decisions too. A restarted member with GO would then not execute.

**Tests.** `TestStationFetchesTheDecisionsOfADroppedBlock`.

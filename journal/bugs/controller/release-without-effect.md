# `release` was lost, undone, or suppressed the result

**Found by.** An independent model's test of f96d07f.

**Symptom.** The file was deleted with no effect while the station was down. A second test found that it prevented a pending read-back, and that a restart took the interlock again.

**Cause.** The file was deleted first, the release preceded the read-back, and a replayed `proposed` reserved equipment for a closed decision.

**Fix.** The file is deleted once every holder has been read and the release saved. It frees nothing that executed after it was seen. The read-back starts first. `Interlocks.Vote` ignores a closed decision.

**Cost.** One more request before each vote.

**Test.** `TestReleaseWaitsForTheStation`, `TestReleaseDoesNotPreventTheReadBack`, `TestRepeatedProposalOfAClosedDecisionReservesNothing`.

**A further case.** An independent model's reading of ea77f21 found that a file that waited for the station also freed a NO-GO that had split after its creation.
It now frees no decision whose `execute_at` follows the file, since another member may switch then. The split of `TestReleaseWaitsForTheStation` now lies before its file. `TestReleaseDoesNotFreeASplitThatFollowedIt`.

# Exit code 3 while an open retry went on to switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of dbb088a, on real processes. Another found the retry of an added member, and the read at an observing centre, in the first fix.

- **Symptom:** A cut-off station had opened a retry. A centre and a member answered that no attempt may switch, and the retry switched after the link returned.
- **Cause:** The answer rests on a quorum, but only its initiator holds such a retry.
- **Fix:** If a member is silent, the node asks a quorum again, with the list of those that answered. Each then votes no, as `refused`, in every earlier retry of any other station. If that retry leaves it out, it saves the retry but does not count in its quorum. The two quorums share a member.
- **Restarts:** No disk is needed. A station joins no decision from before its start, and now counts in the quorum of none either.
- **First fix:** Only the asked station voted no, and only for the silent members that it had asked. A smaller retry could leave it out, and a centre does not ask a member that a retry has added. A centre that only observes could end a retry that way; it now answers `timeout`.
- **Other options, by reasoning:** Waiting for every member would turn each NO-GO with a dead member into exit code 13. Withdrawing in the first round, from every initiator, would end the ordinary retry right after exit code 3.
- **Cost:** A read can end such a retry. With a silent member the answer takes one more round trip, and needs a quorum of this build. A smaller retry ends as NO-GO if a left-out member that it needs restarts before it has answered.
- **Tests:** `denial_test.go` and `TestDenialHoldsForARetryThatACutOffMemberHasOpened`, in `internal/centre`, and `TestOnlyAnOperatingCentreCanHaveRetriesDenied` in `internal/station/feed`. `TestMemberCountsForACancellationOnlyOnceItHasSavedIt` showed the missing copy by a switch, which the restart now prevents, so it reads the disk.
- **Open:** Only the clocks order the answer and a silent station's retry, so one that is opened up to twice `max_clock_error` later ends too (`TestKnownIssueRetryWithinTheClockMarginOfAMissedDenialIsRefused`). Nothing switches. Left to try: a member asks the initiator for the retry's age before it votes no.

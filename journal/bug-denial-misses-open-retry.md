# Exit code 3 while an open retry went on to switch

Found by an independent model's test of dbb088a, on real processes.

- **Symptom:** A cut-off station had opened a retry with the whole group. A centre and a member answered that no attempt may switch, and the retry switched after the link returned.
- **Cause:** The answer rests on a quorum, but only its initiator holds such a retry.
- **Fix:** A station that gives the answer votes no, as `refused`, in each retry that a silent member has opened by then. A centre has the members that answered do so. No disk is needed, since a station joins no decision from before its start.
- **Other option, by reasoning:** Waiting for every member would turn each NO-GO with a dead member into exit code 13.
- **Cost:** A read can end such a retry. With a silent member a centre needs one more round trip, and a member of this build.
- **Test:** `TestDenialHoldsForARetryThatACutOffMemberHasOpened`, in `internal/centre`.
- **Open:** A smaller retry needs no vote of the stations that it leaves out. It escapes if its initiator is cut off between its check and the saving of it at a quorum (`TestKnownIssueDenialMissesASmallerRetryWhoseInitiatorIsCutOffAtItsOpening`). A quorum would have to save the answer on disk, which was not tried.

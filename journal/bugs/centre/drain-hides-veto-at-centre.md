# A centre showed `draining` for another member's veto

Seen on real processes under faults, and then traced on the virtual clock.

- **Symptom:** The decision lost the reason `vetoed`, its member and its note.
- **Cause:** A member that was down after a drain later saves `draining` with no vote, and the centre ranked that like a drain's own no.
- **Fix:** Without a vote it ranks like `restarted`, so it explains only a timeout.
- **Cost:** None.
- **Test:** `TestCentreKeepsAVetoBesideAMemberThatWasDrained`, in `internal/centre`.

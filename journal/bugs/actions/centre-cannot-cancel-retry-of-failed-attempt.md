# A centre could not confirm the cancellation of a failed attempt's retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the fixes for waiting retries, on real processes.

- **Symptom:** Both members of a pair reported `failed`, and a retry replaced the one with the lower ID. With every node up, `cancel` at a centre ended the retry and exited with 8 at every try.
- **Cause:** The centre has left-out members save the cancellation by cancelling the first attempt. That is `too_late` after a GO, and since 2a3c774 a member that has saved nothing counts as silent.
- **Fix:** After that refusal the centre sends a ping with a new flag. The member saves the cancellation as it does for a station's inquiry, and answers once it is on disk.
- **Rejected:** Counting the refusal, as before. The member would not stop a retry that reaches it later.
- **Cost:** One more call to each such member, for at most 2.1 s. An earlier build rejects the flag and counts as silent, so the answer can still be `timeout` there.
- **Test:** `TestCentreCancelsTheRetryOfAFailedAttemptOnceALeftOutMemberHasSavedIt`, in `internal/centre`.

# A member that had missed a decision confirmed its cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** `cancel` exited 0 with all links up, and the retry without that member switched.
- **Cause:** The member took a decision that it had fetched for an open one, and asked for no retries.
- **Fix:** It takes the path of every other cancellation, and needs a quorum.
- **Cost:** Without a quorum its no is saved, and the answer is `timeout`.
- **Test:** `TestReturningMemberAsksBeforeItConfirmsACancellation`, in `internal/centre`.

# The automatic retry of a waiting retry switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** `propose --retry-of --attempts 4` waited at a centre, `cancel` exited 0, the retry missed votes, and the command's next attempt switched.
- **Cause:** Only the caller's retry was dated by its request. Its automatic retries had the time of its ID, which is the end of the wait.
- **Fix:** A retry's record stores the time of its request, in an optional last field, and its automatic retries inherit that. Where no record has it, every cancellation of the action covers them.
- **Cost:** 15 bytes in a retry's record. After a cancellation, the automatic retry of a later retry ends as `cancelled` if its initiator has only fetched that retry, or an earlier build stored it.
- **Test:** `TestCancellationCoversTheAutomaticRetryOfAWaitingRetry`, in `internal/centre`, and `TestEveryRecordFieldIsStored`.

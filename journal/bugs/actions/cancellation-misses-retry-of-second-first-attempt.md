# A member confirmed a cancellation after its own switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by `TestRandomOperatorsAndFaults/partitions`, seed 1267.

- **Symptom:** One key had a first attempt on each side of a partition. A member switched in a larger retry of the other side's, and then confirmed the cancellation of its own.
- **Cause:** Only the record of the other first attempt links the two, and the member lacked it. It ignored the retry that the others named, because its own votes cover an attempt that includes it.
- **Fix:** The answer describes a named attempt that shares no tag with the cancelled one. Unless the member has linked it, the cancellation is `too_late`.
- **Cost:** None in an action with one first attempt.
- **Test:** `TestCancellationFindsTheRetryOfAnotherFirstAttempt`, in `internal/centre`.

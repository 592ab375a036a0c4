# A waiting retry survived a cancellation when the clocks differed

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** A retry waited 2 s at a centre whose clock was 0.4 s ahead. A cancellation succeeded 0.1 s after the request, and the retry switched.
- **Cause:** The initiator dropped the margin for the clocks if it held a cancellation inside it, even one that it had learned of during the wait. A station's own request had the same fault.
- **Fix:** Only the node that the caller asked drops the margin, by what it knew when the request arrived. A centre adds the margin to the time of its call, so no message changed.
- **Cost:** A retry at a centre just after a station's cancellation ended as `cancelled`, and a second cancellation could miss a retry. A retry now keeps its margin, and names a cancellation by [its identity](second-cancellation-within-clock-margin.md).
- **Test:** `TestCancellationFromASlowerClockCoversAWaitingRetry` and `TestRetryRightAfterACancellationAtTheSameNodeSwitches`, in `internal/centre`.

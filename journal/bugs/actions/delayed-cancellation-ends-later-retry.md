# A centre's delayed cancellation ended a later retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** A member returned 20 s after `cancel`, and the retry that had been requested 5 s earlier ended as `cancelled`.
- **Cause:** Its relay had held the centre's call, and the member dated it on arrival.
- **Fix:** The call has the time of the cancellation, in a field that earlier stations ignore. At first only a call that was over 6 s old kept it, and a younger one still ended a later retry. Every call now keeps [its identity](second-cancellation-within-clock-margin.md).
- **Cost:** About 20 bytes in each such call.
- **Tests:** `TestDelayedCallOfACentreCancelsNoLaterRetry` and `TestSlightlyLateCallOfACentreCancelsNoLaterRetry`, in `internal/centre`.

# A centre's delayed cancellation ended a later retry

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** A member returned 20 s after `cancel`, and the retry that had been requested 5 s earlier ended as `cancelled`.
- **Cause:** Its relay had held the centre's call, and the member dated it on arrival.
- **Fix:** The call has its time, in a field that earlier stations ignore, and one that is over 6 s old keeps it. A younger one is dated on arrival, so that a centre's slow clock cannot exempt an earlier retry. Dropping old calls would stop a centre with a wrong clock from cancelling.
- **Cost:** About 20 bytes in each such call.
- **Test:** `TestDelayedCallOfACentreCancelsNoLaterRetry`, in `internal/centre`.
- **Open:** A call that is under 6 s late still ends a later retry (`TestKnownIssueSlightlyLateCallOfACentreCancelsALaterRetry`). A call that repeated the number of its cancellation would not.

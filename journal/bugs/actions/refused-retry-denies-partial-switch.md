# A refused retry exited with 7 after a partial switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 7882541, on real processes.

- **Symptom:** An attempt had moved one of two breakers and failed at every member. A retry with too short a deadline exited with 7, which says that nothing has switched.
- **Cause:** Only the action's state counted [such an attempt](partial-switch-exits-3.md), and no command asks for that after a refusal.
- **Fix:** The API makes the same search before it refuses a retry as `invalid`, `infeasible` or `busy`. It answers `conflict`, with the attempt and the cause of the refusal.
- **Cost:** Such a `busy` has no `retry_after`. The request can be sent again all the same.
- **Test:** `TestRefusalOfARetryNamesAnAttemptThatFailedEverywhere`, in `internal/server/daemon`.

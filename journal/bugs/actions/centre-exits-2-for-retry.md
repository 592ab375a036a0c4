# A centre refused the retry of a switched action as invalid

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** A retry with an unknown member name exited 2.
- **Cause:** The centre returned its own refusal without looking at the action.
- **Fix:** It asks for an attempt that may switch first, as a station does.
- **Cost:** That refusal waits for the members. Unmeasured.
- **Test:** `TestInvalidRetryAtACentreIsAConflictAfterASwitch`, in `internal/centre`.

# A test denied the switch of its retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** `get` of a NO-GO test exited 3 after a real retry of it had switched, and `cancel` of the test exited 0 and left that retry open.
- **Cause:** A test is no attempt of an action, yet `retry_of` accepted it.
- **Fix:** Only a test can retry a test. A real request after one needs no `retry_of`.
- **Cost:** That request is a `conflict`.
- **Test:** `TestOnlyATestRetriesATest`, in `internal/centre`.

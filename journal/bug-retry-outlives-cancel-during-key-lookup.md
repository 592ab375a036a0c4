# A retry that waited for the lookup of its key survived a cancellation

Found by an independent model's test of the fixes for waiting retries, on real processes.

- **Symptom:** At a station with a replaced disk and a clock 0.4 s ahead, a retry waited 0.5 s for the members' answers about its key. A cancellation succeeded during that wait, and the retry switched.
- **Cause:** The station first dated the request after the lookup. It then took the cancellation for one that it had known of at the arrival, and dropped the clock margin.
- **Fix:** The station dates the request before the lookup. A cancellation that arrives while it still reads or fetches the previous attempt counts as known.
- **Cost:** The repeat of a retry also reads the action's attempts.
- **Test:** `TestCancellationCoversARetryThatWaitsForTheLookupOfItsKey`, in `internal/centre`.

# A retry that waited for the lookup of its key survived a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the fixes for waiting retries, on real processes.

- **Symptom:** At a station with a replaced disk and a clock 0.4 s ahead, a retry waited 0.5 s for the members' answers about its key. A cancellation succeeded during that wait, and the retry switched.
- **Cause:** The station first dated the request after the lookup. It then took the cancellation for one that it had known of at the arrival, and dropped the clock margin.
- **Failed attempt:** Dating the request before the lookup. A cancellation that arrived while the station still read or fetched the previous attempt counted as known, and the retry switched.
- **Fix:** A record has the time at which its station learned of each cancellation, and only an earlier one than the request counts.
- **Test:** `TestCancellationCoversARetryThatWaitsForTheLookupOfItsKey` and `TestCancellationCoversARetryWhoseStationIsStillFetchingThePreviousAttempt`, in `internal/centre`.

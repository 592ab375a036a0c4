# A read that shared an earlier read's inquiry denied a retry that then switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 48ef215, on real processes.

- **Symptom:** Two reads of one action overlapped at a station. A retry reached a paused member between their starts. The second read said that nothing may switch, and the retry switched.
- **Cause:** The second read joined the running inquiry, which that member had answered before the retry arrived.
- **Fix:** A read takes a denial only from an inquiry that began after it did. Otherwise it waits for the next one.
- **Cost:** Such a read takes up to twice as long.
- **Test:** `TestDenialThatOverlapsAnEarlierOneCoversARetryBetweenThem` in `internal/centre`.

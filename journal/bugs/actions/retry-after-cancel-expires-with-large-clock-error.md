# A retry right after a cancellation timed out with a large clock error

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the fixes for waiting retries, on real processes.

- **Symptom:** With `max_clock_error` above 3 s, a retry at a centre within twice that of a cancellation exited with 12, and opened nothing.
- **Cause:** The centre adds that margin to the time of its call, and a station dropped every call that was more than 6 s ahead.
- **Fix:** A station allows the margin in the call of a retry, and remembers its reply for that much longer, so a copy still never runs twice.
- **Cost:** The log of calls holds its entries for up to twice `max_clock_error` longer.
- **Later:** That margin could also date a call after a short restart of its station, so a copy of a refused call would have run again. Only earlier builds still add it: a centre now dates the call by the station's own clock (`TestCallOfARetryIsNotDatedAfterAPossibleRestart`).
- **Test:** `TestRetryThatIsPostdatedByTheClockMarginRunsOnce`, in `internal/station/feed`.

# A retry that was requested before a cancellation switched after it

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** `cancel` exited 0 while the retry's opening call waited out a 2 s outage, or just after its opening by a clock that was 0.35 s ahead.
- **Cause:** Members compared the cancellation's time with that of the retry's ID, which is the end of the wait by the initiator's clock.
- **Fix:** The invitation carries the arrival of the request, less twice `max_clock_error`, in the field that only automatic retries used. A centre dates its call with that arrival. The margin is left out if the caller's node already knows of a cancellation inside it, so a retry right after `cancel` still runs. An earlier ID would have shortened the plan.
- **Cost:** One more ID in a caller's retry. A retry that a centre has held for seconds can expire at its initiator, and exits with 12.
- **Test:** `TestCancellationCoversARetryWhoseOpeningCallIsWaiting`, `TestCancellationCoversAnEarlierRetryFromAClockThatIsAhead`, in `internal/centre`.

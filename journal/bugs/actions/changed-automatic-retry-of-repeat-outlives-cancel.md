# An automatic retry with another action text or group switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of a603d34, on real processes, in 4 of 4 actions. 74edac2 had it too.

- **Symptom:** A retry with a key was open at a cut-off station. `cancel` exited with 0 at another member, where a repeat of the request then ended as `votes_missing`. The link returned, and an automatic retry of the repeat with another action text or an added member switched. `--attempts` changes neither.
- **Cause:** The station with the first send [votes no in the repeat's automatic retries](automatic-retry-of-repeat-outlives-cancel.md), but `retriesLaterSend` recognized them only by an equal action text and group.
- **Fix:** The key's digest and a later request time suffice.
- **Cost:** If a caller reuses a retry's key at another station for a different retry of the same action, the automatic retries of that one end as `duplicate` too. Avoiding that would need the repeat's record, which a member that was cut off must first fetch.
- **Test:** `TestCancellationCoversAChangedAutomaticRetryOfARepeat` in `internal/centre`.

# A quorum for a cancellation counted members that had not saved it

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by reading the code, and for members without a record by an independent model's test of ea77f21.

- **Symptom:** `cancel` exited 0, and a hidden or automatic retry later passed its check at a member that the cancellation had counted.
- **Cause:** A member answered before its sync, and saved nothing if it held the attempt as open or not at all. A centre counted every member that answered a ping.
- **Fix:** A member answers after the sync. One without the proposal saves the decision as ended, and one that cannot save does not count and is asked again. A centre counts only the members that confirmed.
- **Cost:** One sync at the asked members before `cancel` answers. Unmeasured.
- **Test:** `TestMemberCountsForACancellationOnlyOnceItHasSavedIt`, in `internal/centre`.

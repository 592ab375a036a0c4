# The repeat of an open retry at another node switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test, on real processes, in 3 of 10 actions. 74edac2 has it too.

- **Symptom:** A retry with a key was open at a cut-off station. `cancel` exited with 0 at another member, and the request was repeated at another node before the link returned. The repeat switched. On the virtual clock it did so after exit code 3 too.
- **Cause:** The repeat opened a second decision, with a request time after the cancellation. The returning station ended its own, earlier decision as `duplicate`, and voted yes in the later one.
- **Fix:** A member that holds an earlier decision of the key of a caller's retry votes no in a later one. The first initiator is a member of both, so only the decision with the time of the first send can get every yes.
- **Other option, by reasoning:** That member could test the later decision against the earlier one's request time. But it may not have heard of the cancellation yet, and never hears of a denial.
- **Cost:** If the earlier decision ends as NO-GO, as when its initiator's outage outlasts its vote time, the later one ends as `duplicate`, with no cancellation. A retry with a new key then runs.
- **Test:** `TestCancellationCoversTheRepeatOfAnOpenRetryAtAnotherNode` in `internal/centre`.

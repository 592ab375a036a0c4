# The automatic retry of a repeat at another node switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of e2d836e, on real processes, in 4 of 4 actions. 74edac2 has it too.

- **Symptom:** A retry with a key was open at a cut-off station. `cancel` exited with 0 at another member, and the command was repeated with `--attempts` at another node. That decision ended as `votes_missing`. The link returned, and its automatic retry switched.
- **Cause:** The repeat has a request time after the cancellation, and its automatic retries inherit that. The station with the first send [votes no in the repeat](repeat-at-other-node-switches-after-cancel.md), but they have other keys.
- **Fix:** That station also votes no in an automatic retry whose `RequestedRetry` has the suffix of that key and a later request time.
- **Cost:** With no cancellation too, `--attempts` at another node then ends as `duplicate` once the first send's initiator returns. A retry with a new key runs.
- **Test:** `TestCancellationCoversTheAutomaticRetryOfARepeatAtAnotherNode` in `internal/centre`.

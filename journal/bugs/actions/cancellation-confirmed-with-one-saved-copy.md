# A cancellation was confirmed although one of three members had saved it

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** Two members had missed the attempt. `cancel` exited 0 with every link up, the third member stopped, and an automatic retry without it switched.
- **Cause:** A member that had not saved the cancellation did not count in the quorum, but the quorum was tested only if a member was silent.
- **Fix:** Such a member is silent: it does not answer a station before its write, and a centre ignores its answer. A member that has missed the decision now fetches it for a centre too, which repeats its call.
- **Cost:** Such a cancellation takes a further 0.3 to 0.5 s, and answers `timeout` if no quorum can save it.
- **Test:** `TestCancellationIsSavedByMembersThatMissedTheDecision`, in `internal/centre`.

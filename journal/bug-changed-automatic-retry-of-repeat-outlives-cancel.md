# An automatic retry with another action text or group switches after a cancellation

Found by an independent model's test of a603d34, on real processes, in 4 of 4 actions. 74edac2 has it too.

- **Symptom:** A retry with a key was open at a cut-off station. `cancel` exited with 0 at another member, where a repeat of the request then ended as `votes_missing`. The link returned, and an automatic retry of the repeat with another action text or an added member switched. `--attempts` changes neither.
- **Cause:** The station with the first send [votes no in the repeat's automatic retries](bug-automatic-retry-of-repeat-outlives-cancel.md), but `retriesLaterSend` recognizes them only by an equal action text and group.
- **Fix to try:** Make that comparison with the record of the repeat, which a member that was cut off must first fetch. Without the comparison, the automatic retries of a new request that reuses the key at another station would end too.
- **Test:** `TestKnownIssueChangedAutomaticRetryOfARepeatOutlivesACancellation` in `internal/centre`.

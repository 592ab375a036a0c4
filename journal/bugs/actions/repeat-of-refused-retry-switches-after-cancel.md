# The repeat of a retry that had ended as `refused` switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 22e9232, on real processes. 74edac2 has it too.

- **Symptom:** A retry opened at a cut-off station, and its response was lost. `cancel` exited with 0 and `get` with 3. The link returned, and the repeat with the same key switched. So it did after `get` alone.
- **Cause:** After the denial the members ended the retry as `refused`, which left its key free. The repeat then opened a new retry, with a request time after the cancellation and the denial.
- **Fix:** Only the initiator's own refusal, which fails the opening call, leaves the key of a caller's retry free. If another member ended it, it is an ordinary NO-GO attempt: a repeat gets it, and a second decision of the key gets no yes from a member that holds it.
  That also covers a retry that a member withdraws from because it has refused another request of the action.
- **Other options, by reasoning:** Testing for a cancellation before the denial misses `get` alone, and a `cancel` after the retry has ended. Keeping the first arrival in the API is lost at a restart, and misses a repeat at another node.
- **Cost:** After such a NO-GO the next retry needs a new key, as after any other.
- **Test:** `TestRepeatOfARetryThatAMemberHasWithdrawnFromGetsThatDecision` in `internal/centre`.

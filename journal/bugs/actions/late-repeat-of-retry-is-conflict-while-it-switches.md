# The repeat of a retry was a `conflict` while its first send went on to switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 22e9232, which caused it, on real processes.

- **Symptom:** A retry at a centre exited with 12, because its initiator was cut off as it opened. The repeat with the same key was a `conflict` that said "request it again", and the first send then switched.
- **Cause:** A centre refuses a retry that is 5 s old, as every repeat after exit code 12 is. It did so once half of the members had denied the key, and its check for a silent member skips each `conflict`.
- **Fix:** That refusal needs the answer of every member, unless the caller has declared the key new and the centre has not seen it. Otherwise the answer is `timeout`, and the repeat keeps its time.
- **Cost:** With a silent member such a repeat takes 2.1 s, and is indeterminate until that member answers. A retry with a new key is safe meanwhile.
- **Test:** `TestLateRepeatOfARetryAtACentreIsIndeterminateWhileItsInitiatorIsSilent` in `internal/centre`.

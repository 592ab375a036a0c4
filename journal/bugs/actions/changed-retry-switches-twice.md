# A retry with another group or text switched twice, or after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of dbb088a, on real processes.

- **Symptom:** One key had a first attempt on each side of a cut. One side switched in a retry, or cancelled. The other side's retry, with an added member or another text, switched after the link returned.
- **Cause:** The two first attempts share a digest of key, text and group. A changed retry lacks it, so only the record of its own first attempt links it, and the members had missed that.
- **Fix:** Such a retry opens only once each of its members from the first attempt has shown that record. A member that lacks it fetches it. The votes then see every link.
- **Other options, by reasoning:** The digest in each invitation needs a new wire version. A tag of the key alone would join equal keys of different stations. A fetch before each yes would delay every ordinary retry.
- **Cost:** One round trip in the opening call of a larger or reworded retry. Any changed retry with a key is a `conflict` after 3 s if a member that it keeps is silent, where it used to open and wait for that vote.
- **Tests:** `TestChangedRetryOfAHiddenFirstAttemptSwitchesOnlyIfNoOtherHas`, `TestCancellationCoversAChangedRetryOfAHiddenFirstAttempt`, in `internal/centre`.

**A member that was down.** An independent model's test of that fix found every changed retry of a vetoed scheduled order refused until its `execute_at`. A lookup gets no spec before the deadline, and a fetched record was not saved before it.
A member that has restarted now asks for the spec alone and saves it, at a time that follows from the query and not from K (`TestChangedRetryOfAScheduledOrderRunsAtAMemberThatWasDown`). Saving without that question was tried first, and had nothing to save.

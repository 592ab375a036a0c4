# A centre replaced a cancellation by `unreachable`

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** The export lost the reason and the operator's note when the cut-off initiator returned.
- **Cause:** Reasons with no rank were compared alphabetically. A veto lost in the same way.
- **Fix:** `unreachable` ranks with the timeouts, `cancelled` above all, and a caller's note above others.
- **Cost:** None expected; not measured.
- **Tests:** `TestCancellationAndVetoOutlastAnotherMembersReason`.

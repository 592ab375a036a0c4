# A centre replaced a cancellation by `unreachable`

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** The export lost the reason and the operator's note when the cut-off initiator returned.
- **Cause:** Reasons with no rank were compared alphabetically. A veto lost in the same way.
- **Fix:** `unreachable` ranks with the timeouts, `cancelled` above all, and a caller's note above others.
- **Cost:** None expected; not measured.
- **Tests:** `TestCancellationAndVetoOutlastAnotherMembersReason`.

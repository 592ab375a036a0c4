# A repeat at a member with a lost disk is an internal error

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ace56dd, on real processes, in 4 of 8 runs. 74edac2 has it too.

- **Symptom:** A member restarted on an empty disk. A cut-off member opened a decision with a key, which ended as NO-GO. Its link returned while a third member stayed cut off, and repeats at the restarted member got `internal`. That answer is indeterminate, and nothing switched.
- **Cause:** Traced only in part. The key's lookup returns the decision's ID, and the read that follows answers that the station is not a known member of it.
- **Fix to try:** Have the lookup of the key start the recovery of that ID, so that the read answers `recovering`. No fix has been attempted.
- **Test:** `TestKnownIssueRepeatAfterADiskLossNamesADecisionWithoutARecord` in `internal/centre`.

# Saved outcomes and `completed` changed at a centre

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** Under faults 13 of 102,906 outcomes changed, and `completed` became `failed` once. That run was not repeated; the tests below
  show these changes from the causes found by reading.
- **Cause:** One member's NO-GO was shown as the group's, until another reported GO. `failed` outranked `completed`, so a delayed entry, or
  a second result after a disk loss, replaced it.
- **Fix:** `no_go` needs `all_no_go`; until then the outcome is `recovering`, then `unknown`. `completed` is final, a member's first result
  stays, and a second, different one is `conflicting_result`.
- **Cost:** For a group that stays uncertain, `propose` at a centre exits with 13 only at the alarm, about 30 s later. As at a station,
  `failed` now becomes `completed` if the member that missed reports `switched`; `missed` stays open.
- **Tests:** `TestSavedOutcomeAtACentreNeverChanges`, `TestCompletedStaysCompleted`.

# "Switched" was shown despite a contradiction

- **Found by** an independent model's test of f96d07f.
- **Symptom.** The page stayed green after a conflicting `failed` or a manual "not switched", and a `failed` alarm omitted the members with no result. The same held for a late switch, for a second resolution, and for `list`, `events`, `alarms` and the member tables. `get` exited with 0 after a manual `failed` of a completed decision.
- **Cause.** All read `confirmation`, which stays as the controllers left it. The page also showed only the first cause that applied.
- **Fix.** They also read the conflicts, the timing and every resolution, and name the unknown positions. That `get` exits with 15. For a NO-GO the page says "not switched" only with proof about all attempts.
- **Cost.** While a NO-GO is selected, the centre pings its members every 15 s, or every 4 s without proof; unmeasured.
- **Tests.** `page_positions_test.go`, `TestContradictedSwitchIsNeverShownAlone`, `TestFailureNamesTheUnknownPositions`, `TestManualFailureOverridesACompletedConfirmation`.

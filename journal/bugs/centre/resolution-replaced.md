# One centre's resolution replaced the other's

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** A manual `switched` vanished from all nodes when a cut-off centre returned with an earlier resolution. A retry that had been
  refused then switched.
- **Cause:** Nodes agreed by keeping only the earlier resolution.
- **Fix:** Resolutions are a set, merged by union. One with a manual `switched` sorts first, so a client that reads only `resolution` sees
  it. A member on which two disagree is the alarm `conflicting_resolution`. The set holds 8, to fit a control message; more than 2 need a
  centre to lose its disk.
- **Cost:** A few more bytes for each resolution. `resolution` can change once, when the other arrives; the first is then in
  `resolution.others`.
- **Tests:** `TestDifferingResolutionsAreBothKeptAndAlarm`, `TestMergeKeepsEveryResolutionInAnyOrder`.

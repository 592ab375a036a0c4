# An alarm that followed a resolution could not be closed at the members

- **Found by:** an independent model's review, as a known issue of 5ae720cf.
- **Symptom:** `time_unverified` stayed open for 24 hours, and a second `resolve` was refused. So did a later `failed`, `missed` or `conflicting_result`.
- **Cause:** A centre accepted one resolution for a decision, although the stations merge a list.
- **Fix:** It accepts another while a report contradicts the earlier ones, up to the list's limit of 8. The new one inherits the manual results, except for a member that has reported against its own.
- **Cost:** None expected; not measured.
- **Tests:** `TestSecondResolutionClosesALaterAlarmEverywhere`.

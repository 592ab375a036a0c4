# Some alarms at a centre had no alert or event

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** `conflicting_result` was in no metric of the centre. A second member's failure was in no event.
- **Cause:** The metrics had only the stations' alarm types, and `failed` was emitted only when the confirmation changed.
- **Fix:** `gonogo_centre_decisions_with_alarm` has every type, and `GonogoConflictingPosition` reads it. A centre repeats `failed` for each
  further member. A station still emits it once.
- **Cost:** None expected; not measured.
- **Tests:** `TestFurtherFailureHasItsOwnEvent`, `deploy/alerts_test.yaml`.

# A centre's inspection had `go` and no `split_bound`

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** If the inspection was the centre's first knowledge of the decision.
- **Cause:** It fetched the decision, and then dropped the spec.
- **Fix:** It continues with the fetched summary.
- **Cost:** None expected; not measured.
- **Tests:** `TestInspectionOfAnUnreportedDecisionHasItsSpec`.

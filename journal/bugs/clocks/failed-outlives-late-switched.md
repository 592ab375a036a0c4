# `failed` stayed after a member that had missed `execute` switched

**Found by.** An independent model's test of ea77f21, on real processes.

**Symptom.** The stations stayed `failed`, with an open alarm and an empty `failed_by`, while the centre showed `completed`.

**Cause.** The reconciler took `failed` for final. A live member and a centre infer it again from the results.

**Fix.** So does the reconciler, once a member that has missed `execute` reports `switched`. The `missed` alarm stays.

**Cost.** None. **Test.** `TestSwitchedAfterMissedEndsFailed`.

# A veto in a large group always exited 13

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** With 40 members or slow links, and no fault, `propose` and `get` exited 13, and `cancel` 8.
- **Cause:** The budget for control messages dropped the questions beyond its burst, and the wait for a quorum ended after 2 s.
- **Fix:** Up to 8 inquiries at once, and their answers, are exempt from the budget. The wait lasts 4.5 s.
- **Cost:** A station without a quorum answers after 4.5 s instead of 2 s. The added traffic is unmeasured.
- **Test:** `TestVetoIsConfirmedForLargeGroupsAndSlowLinks`, in `internal/centre`.

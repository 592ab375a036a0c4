# A cancellation released a waiting retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** Of two open retries with disjoint groups, one was cancelled with exit code 0, and the other then switched. No fault was needed.
- **Cause:** The member took its own yes as proof that no other attempt could switch. That holds only for attempts that include it.
- **Fix:** Every cancellation looks for retries without the member, on its disk and at the other members. It answers `too_late`, and tells the first attempt's members, who end those retries if they still can.
- **Cost:** The answer to the cancellation of an open decision takes a round trip, or 1 s with silent members, and two messages a member. The no is not delayed. Unmeasured.
- **Test:** `TestCancellationOfAnOpenRetryCoversADisjointOne`, in `internal/centre`.

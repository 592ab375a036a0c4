# A member that had missed a step refused its rerun as invalid

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** The rerun exited 2 at a cut-off member, after the retry without it had switched.
- **Cause:** A station with an intact disk took silence for the absence of a decision.
- **Fix:** A refusal because of `execute_at` needs a quorum. [Other refusals](exit-code-denies-switch.md) followed later.
- **Cost:** Without a quorum, a mistaken `execute_at` gets `timeout` after 4.5 s.
- **Test:** `TestMemberThatMissedAStepNeedsAQuorumToRefuseItsLateRerun`, `TestLateRerunIsNotRefusedAfterAnUnnoticedDiskLoss`, in `internal/centre`.

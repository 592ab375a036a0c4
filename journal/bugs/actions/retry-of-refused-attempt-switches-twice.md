# A key switched again after the retry of its refused attempt

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of dbb088a, on real processes, and by its load with a plain `busy`.

- **Symptom:** A first attempt ended as `refused`, its retry without one member switched, and a repeat of the key switched again.
- **Cause:** A refused record is no attempt, so that its key stays free. It was also the only link from the key to a retry with another group.
- **Fix:** A refused first attempt counts again once it has such a retry. The repeat is then a `conflict` or a `duplicate`.
- **Failed attempt:** Refusing that retry. It is the ordinary next step after exit code 3.
- **Cost:** The key is no longer free after such a retry.
- **Test:** `TestRerunSwitchesNothingAfterASmallerRetryOfARefusedAttempt`, in `internal/centre`.

**Exit code 2 for the rerun.** A later test found the rerun refused as `invalid` once `execute_at` had passed, since validation precedes that link. Before any refusal, the station and the members that it asks now return a refused first attempt that has a retry.
A member that holds only the retry does not count in the quorum that denies the key. Tests: `TestRerunIsNotRefusedAfterARetryOfARefusedAttemptHasSwitched`, `TestRerunIsNotRefusedByMembersThatHoldOnlyARetry`.

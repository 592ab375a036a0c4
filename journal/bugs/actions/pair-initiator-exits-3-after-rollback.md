# The rolled-back initiator of a pair denied its own switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** With the other member down, the rerun of a completed step exited 3.
- **Cause:** That initiator is a quorum alone, and asked no centre.
- **Fix:** It also asks the centres, which answer if they hold evidence of a switch. With no centre in reach, the rollback cannot be detected.
- **Cost:** One more message for each centre in each round of the question.
- **Test:** `TestRolledBackInitiatorOfAPairLearnsOfItsSwitchFromACentre`, in `internal/centre`.

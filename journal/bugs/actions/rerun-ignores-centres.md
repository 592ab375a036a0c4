# A rerun switched again although the centres held the step

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of dbb088a, on real processes.

- **Symptom:** Both members of a pair had their disks replaced. The rerun of a 20-minute-old step at a member switched again.
- **Cause:** The station asked only the members for the key, and only for 24 h after the loss.
- **Fix:** It also asks the centres, and waits up to 1 s for them unless a member with a complete disk has denied the key. It asks for all of `retention_days`. After 24 h silence is no longer a `timeout`.
- **Cost:** A caller's key at such a station takes a round trip, or 1 s with a silent member, for `retention_days`.
- **Test:** `TestRerunAfterEveryMemberHasLostItsDiskGetsTheDecisionFromACentre`, in `internal/centre`. `TestActionScripts/replaced_disk/a_replaced_disk_is_remembered` now cuts the centres off before its rerun, since they would return the decision.

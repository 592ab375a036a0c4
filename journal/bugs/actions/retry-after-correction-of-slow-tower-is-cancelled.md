# Every new retry ended as `cancelled` after a tower's clocks were corrected

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 22e9232, on real processes. The fix for [a slow tower](retry-survives-cancel-in-slow-tower.md) caused it.

- **Symptom:** A tower was 1 h behind during a `cancel` at a node with the right time. After its correction, each new retry of that action ended as `cancelled`. Nothing switches.
- **Cause:** The tower's members added their correction to a time that was already right.
- **Fix:** The correction applies to the earlier of the cancellation's time and the time at which the member learned of it. No cancellation is issued after a member has learned of it, so the result is still an upper bound.
- **Cost:** None.
- **Test:** `TestCorrectionOfASlowTowerDoesNotMoveACancellationFromARightClock` in `internal/centre`.

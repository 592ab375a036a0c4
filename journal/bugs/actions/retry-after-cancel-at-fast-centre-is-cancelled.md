# A retry right after `cancel` at a fast centre ended as `cancelled`

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 3cbff53, on real processes.

- **Symptom:** `cancel` succeeded at a centre whose clock was 3 or 4 s ahead. A retry that was requested right afterwards, at that centre or at a member, ended as `cancelled`. dbb088a runs it. Nothing switches.
- **Cause:** Each member replaces the postdated time by its own, so one cancellation has another identity at each. The retry's digest matches only at its initiator, and the others cover it for twice `max_clock_error`.
- **Fix:** A member [keeps the centre's time](retry-survives-cancel-in-slow-tower.md), so the cancellation has one identity.
- **Test:** `TestRetryRunsRightAfterACancellationAtAFastCentre` in `internal/centre`.

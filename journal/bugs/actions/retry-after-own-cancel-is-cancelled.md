# A retry right after a centre's own cancellation ended as `cancelled`

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of 25a93a2. f96d07f passes it.

**Symptom.** With the members' clocks 0.3 s ahead of the centre's, 3 of 3 such retries were NO-GO. Nothing switches, and a later retry works.

**Cause.** The centre postdated the retry by the clock margin, and the member subtracted that margin again. It dated the cancellation by its own clock.

**Fix.** The retry names the cancellation by [its identity](second-cancellation-within-clock-margin.md).

**Test.** `TestRetryAfterOwnCancellationAtASlowCentreSwitches`, and for a cancellation at a station `TestRetryAtACentreJustAfterAStationsCancellationSwitches`.

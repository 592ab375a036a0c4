# A centre's wrong clock misdated its cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 36af473, which caused all three, on real processes. Nothing checks a centre's clock.

| Symptom | Cause | Fix | Test in `internal/centre` |
|---|---|---|---|
| An earlier retry switched after `cancel` at a centre 0.75 s behind | The centre kept its time within twice `max_clock_error` of a member. The retry's silent initiator can be that far ahead again | It repeats the cancellation whenever every member that answers is provably ahead | `TestCancellationAtASlightlySlowCentreCoversARetryAtAFastStation` |
| A lone cancellation at a slow centre gave `timeout` | The repetition found the attempt ended, and needed a quorum | It inherits that the first round was lone | `TestLoneCancellationSucceedsAtASlowCentre` |
| After `cancel` at a centre 1 h ahead, every retry ended as `cancelled` | The members saved that time | A member dated such a call by its own clock. [Now](retry-survives-cancel-in-slow-tower.md) it dates only its notices so | `TestCancellationAtAFastCentreCoversNoLaterRetry` |

**Cost.** A centre that is behind every member by more than the link's delay takes two rounds, about 2 s more with a silent member. A centre that is behind by less is not noticed.
The proof comes from the answers to its pings, so the margin can be short by that delay if the centre is also beyond `max_clock_error`.

**Not changed, from reading.** A centre that was ahead keeps its own time for a cancellation that no quorum has saved. Until that time or its restart, it ends the smaller retries of a first attempt that a centre opened. A retry with the whole group runs.

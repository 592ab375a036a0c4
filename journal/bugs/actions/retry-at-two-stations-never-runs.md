# One retry at two stations at once never ran

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of e2d836e, on real processes: 0 of 6 actions switched, against 6 of 6 at 74edac2.

- **Symptom:** One retry with one key reached two stations before either had heard of the other's decision. With no fault, both ended as `duplicate`, and every rerun exited with 13.
- **Cause:** A member that holds the earlier decision of a retry's key votes no in the later one. But of two open attempts a member that has voted yes prefers the later, so the later one's initiator voted no in the earlier.
- **Fix:** Members prefer the earlier of two decisions of a retry's key. The later one can never get every yes, so nothing is lost by ending it.
- **Test:** `TestRetryAtTwoStationsAtOnceSwitchesOnce` in `internal/centre`.

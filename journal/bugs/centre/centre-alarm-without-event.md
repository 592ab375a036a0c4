# Three alarms of a centre had no event and no line in the log

**Found by.** An independent model's test of dbb088a, on real processes. A late `switched` after a resolution raised `conflicting_resolution`, which `gonogo events` and the log did not show.

**Cause.** A centre emitted only the events that a member would, and logs an alarm through its event. No member has one for `conflicting_resolution`, `conflicting_result` or `uncertain`.

**Fix.** A centre emits an event of that name for each such alarm, and logs it as an error. `unconfirmed` beside `failed` still has none of its own: the `failed` event names the unknown positions.

**Cost.** Three new event types in a centre's stream.

**Test.** `TestEveryAlarmOfACentreHasAnEvent`.

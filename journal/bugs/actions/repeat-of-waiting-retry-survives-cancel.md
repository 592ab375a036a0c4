# The repeat of a retry that had waited at a paused node switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 48ef215, on real processes. The fix for [a retry at a paused station](retry-at-paused-station-survives-cancel.md) was incomplete.

| Symptom | Cause | Fix |
|---|---|---|
| One `curl --retry`, started before `cancel` or exit code 3, switched | The refusal of the waiting retry was `unavailable`, which curl sends again, with a new time | That refusal is a `conflict` |
| `propose` gave up on the paused node with exit code 12, and the repeat that this asks for switched | The node read the first send, refused or dropped it, and kept nothing | The API keeps the first arrival of a retry's key until its caller has an answer on which no program repeats it |

A request that has waited 0.2 s waits as long again, so that an earlier send in another socket is read first. A centre still looks up the decision of a repeat that is too old to open.

**Cost.** After a `timeout`, the repeat of a retry is a `conflict` at a centre if it comes 5 s after the first send and no member holds its decision, and at a station if a read has been answered in between. The next request runs.
The API keeps 4,096 such keys, in memory.

**Limit.** If the paused process is killed, or the repeat goes to another node while it is still paused, no running process has seen the first send. The repeat then equals a first request, unless it carries `Gonogo-Request-Age`.

**Tests.** `TestRepeatOfARetryHasTheTimeOfTheFirstSendUntilThatIsAnswered` and `TestRepeatOfARetryWhoseCallerHasGoneHasTheTimeOfTheFirstSend` in `internal/server/api`, and `paused_centre_test.go` in `internal/centre`.

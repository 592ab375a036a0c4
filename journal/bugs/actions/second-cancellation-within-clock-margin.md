# A second cancellation within the clock margin missed a retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's reading of the code, and shown on the virtual clock.

- **Symptom:** A station whose clock is 0.4 s ahead confirmed a cancellation, and took a retry 0.2 s later. After another 0.2 s a second cancellation succeeded at another member. The retry switched.
- **Cause:** A retry is dated twice `max_clock_error` before its request. It lost that margin if its node knew of a cancellation inside it, so that a retry right after `cancel` would run. Each member also dated a cancellation by itself, up to three times in one call.
- **Fix:** A cancellation has one identity everywhere: the node that the caller asked, and a time that this node gives once. Messages already had both. A retry always keeps its margin, and carries a digest of the cancellations inside it that its initiator held before the request. A member honours it only if its own cancellations inside the margin are none, or exactly those. The renewal of a cancellation, the rule for delayed calls, the postdating at centres, the list of backdated requests and the exception for times in the future are gone.
- **At a centre:** The answer to each ping has the station's time. Less the time since the request, that is a lower bound of the request's arrival by the initiator's own clock. If the same answers prove the centre's clock too slow, it repeats its cancellation with a later time.

| Option | Verdict |
|---|---|
| Date the retry with the latest cancellation that its station knows | Tried. Members held different times for one cancellation, and a second one can have the earlier time |
| Answer `cancel` only after the margin | By reasoning: it takes 4 times `max_clock_error`, up to minutes |
| No clock at all | By reasoning: a node that missed a cancellation could never retry after it |
| List the cancellations in the invitation | Needs a new wire version. The digest fits 24 unused bits, and two sets match by chance once in 16 million |
| A centre keeps all its cancellations for its answers to retries | Tried. Its set then differed from the members', and 8 or more of 600 random runs cancelled a later retry. It now forgets one that a quorum has saved |

- **Cost:** About 30 bytes in a cancelled record, which earlier builds cannot read, and 17 in the answer to a ping. A retry that is requested while `cancel` is still running can switch; a station's renewal had covered some of those. Within the margin of two cancellations, a member that has missed one ends the retry as `cancelled`.
- **Tests:** `cancellation_order_test.go` and the variant `clock offsets and delayed calls` of `TestRandomOperatorsAndFaults` in `internal/centre`, and `cancellation_test.go` in `internal/domain/decision`.

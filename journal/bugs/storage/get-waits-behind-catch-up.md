# A `get` waited behind the catch-up, and could read `unknown`

**Found by.** An independent model, on 20 real stations with 6 actions a second. After a disk loss, a `get` of a recent decision took longer with each earlier decision of the station.
After 5 s it read `unknown`, although a member in contact had the outcome.

**Cause.** Every lookup was a background request, and those leave in order. The timeout for `unknown` also counted the time in the station's own queue.

| Option | Result |
|---|---|
| List the newest decisions first | Needs another order in the listing that peers answer. Not built |
| Send a client's lookups with normal priority throughout | Only background requests show that a source is silent, so a dead initiator would hold the search up. Not built |
| Each `get` promotes the overdue request for 2 s | Helps a client that polls. One that asks once and waits for the event still waited up to 14 s |
| **The lookup notes that a client waits, and its timer promotes it** | Chosen. At most 10 lookups a second are promoted. The note must outlast the catch-up's own listing of the decision, which replaces the lookup: without that, the wait was still up to 14 s |

A request that only waits in the queue to a responsive first source no longer makes the outcome `unknown`.

| Real processes on a loaded host, one run each | Earlier decisions | Decisions requested | Longest wait |
|---|---|---|---|
| Before | 297 | 44 | 21.8 s |
| After | 335 | 56 | 7.5 s |

The runs lost other stations' disks, so they are only roughly comparable. The wait now follows the number of decisions that are requested together.

Before, 1 of 138 delayed decisions read `unknown` and later `go`. After, 2 of 140 read `unknown`, both rightly: their groups were `uncertain`, so no member had the proof.

**The wider search.** It still counted its time in the queue. With 256 requests at once for a station's own decisions, a simulated station read `unknown`, although a member had each outcome.
`unknown` now needs 5 s and no outstanding request to a node that answers. Excusing only the time in which the budget was spent failed the same test after 19 s.
The cost is that `recovering` lasts until the search of the fleet ends, if every member is down.

**Tests.** `TestRequestedDecisionDoesNotWaitBehindTheCatchUp`, `TestPollingClientDoesNotKeepALookupAtADeadInitiator`, `TestQueuedLookupsOfOwnDecisionsAreNotUnknown`.

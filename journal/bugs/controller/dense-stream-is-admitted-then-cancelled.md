# A dense stream of orders gets yes votes and is then cancelled

**Found by.** An independent model's test of ca74da5.

**Symptom.** With no fault, 30 ties 0.3 s apart on a 60 ms gateway, with 2 s of travel, all got a yes. Then 11 were cancelled just before `commit_at`, as too busy for a check. At 0.55 s apart 6 of 40 were, and at 0.7 s none. dbb088a switches all at 0.3 and 0.55 s, with no limit on the age of its checks.

**Cause.** The plan counts only the requests of each window, here 240 ms of every 300. The two reads of each last check do not fit between them. At 0.55 s, votes and read-backs fill the rest. Both follow from the number of requests, and were not traced.

**Failed attempts.** Both on real processes, one run for each spacing, on a heavily loaded host.

- A no at the vote, if the windows and last checks in the 3 s before a `commit_at` exceed that time. Of 30 ties 0.3 s apart it vetoed 7, and 4 were still cancelled. Of 50 it completed 24, against 32 without it. At 0.5 to 0.6 s it vetoed none, and 7 to 13 were cancelled as before: read-backs and the votes on later orders fill the connection, and no vote can know the latter.
- Serving a missing check ahead of all votes and read-backs, from 3 s before `commit_at`. At 0.55 s none of 50 was cancelled, against 9 without it, but 7 with GO did not complete and 6 ended NO-GO for another reason. At 0.3 s, 8 of 30 were still cancelled.

An order needs about ten requests in all, so no order of requests carries a long stream below about 0.6 s. On that host a few were cancelled at 0.7 s too.

**Fix.** The two failed attempts together, each made narrower. A vote serves the last checks of all stored orders in order of `commit_at`, in the time that the windows leave, and is a no if it adds one that is late.
Only the vote does so, since jitter at the limit would turn a later plan into the same cancellation. A missing check is promoted from 3 s before `commit_at`, in place of 2 s, only if a window can overlap that time.

Real processes on a loaded host, a 60 ms gateway, 2 s of travel, one run for each cell. The figures are completed, vetoed or late vote, and cancelled. "Rolling" orders are opened 10 s ahead, so their votes meet the windows.

| Stream | Before | 3 rounds of reads planned | 1.5 rounds | **1.5 rounds and the promotion** |
|---|---|---|---|---|
| 30 orders, 0.3 s apart | 20, 0, 10 | 20, 10, 0 | 22, 7, 1 | 23, 7, 0 |
| 40, 0.45 s | 40, 0, 0 | 33, 7, 0 | 40, 0, 0 | Not run |
| 60 rolling, 0.3 s | 37, 12, 11 | 29, 26, 2, and 3 partial | 41, 16, 3 | 39, 21, 0 |
| 50 rolling, 0.45 s | 46, 4, 0 | 38, 11, 1 | 50, 0, 0 | 50, 0, 0 |

With the fix, four more streams (0.25 to 0.4 s apart) and one at 0.55 s had no cancellation either. At 0.4 s it vetoed 3 of 40. The first guess of 3 rounds also counted the read-back, which yields to the checks and needs no reserve.
In the runs of that column the gateway became slow only after the controller's start. The partial switches had [another cause](response-of-another-request.md#the-wait-cost-commands).

**Cost.** In a saturated rolling stream, votes wait behind the promoted checks and are late, which is NO-GO too.

**Seen and left.** With 4% of the responses 170 ms late, 4 to 6 of 50 orders 0.6 s apart raised `unconfirmed` in each of three runs, and 1 to 3 did with 4e98aa9. All had switched. In the run that was read, a preempted request marked
the unit as silent, and its read-back or the end of its pulse then waited for a gap in the stream. The difference between the versions was not traced.

**Test.** `TestStreamIsAdmittedOnlyAsFarAsItsLastChecksFit`. The promotion has only the measurement above.

## The alarms after late responses

A later test counted every `unconfirmed` in the log, also those that a late report then completed. Real processes on a loaded host, 50 orders, 4% of the responses 170 ms late, two runs for each cell:

| Controller | 0.6 s apart | 0.8 s apart |
|---|---|---|
| 4e98aa9 | 4, 5 | 2, 5 |
| With barriers | 1, 1 | 2, 1 |
| Also one immediate, promoted repeat of a preempted read-back, deferred only by the windows' slack | 2, 3 | 0, 0 |

Earlier runs of the second row had 5 and 6 at 0.6 s, and at least 4 once at 0.8 s, so the runs differ more than the versions do. The repeat was dropped: it shows no clear gain, and gives a dead unit a second hold of the bus.
In nine of the ten alarms that were read, one preempted read-back had marked its unit as silent. By the code, the next read then waits 5 s for a gap and has no promotion; most arrived only when the stream ended.
In the tenth, the end of a pulse had timed out.

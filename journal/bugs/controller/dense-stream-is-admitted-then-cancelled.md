# A dense stream of orders gets yes votes and is then cancelled

**Found by.** An independent model's test of ca74da5.

**Symptom.** With no fault, 30 ties 0.3 s apart on a 60 ms gateway, with 2 s of travel, all got a yes. Then 11 were cancelled just before `commit_at`, as too busy for a check. At 0.55 s apart 6 of 40 were, and at 0.7 s none. dbb088a switches all at 0.3 and 0.55 s, with no limit on the age of its checks.

**Cause.** The plan counts only the requests of each window, here 240 ms of every 300. The two reads of each last check do not fit between them. At 0.55 s, votes and read-backs fill the rest. Both follow from the number of requests, and were not traced.

**Failed attempts.** Both on real processes, one run for each spacing, on a heavily loaded host.

- A no at the vote, if the windows and last checks in the 3 s before a `commit_at` exceed that time. Of 30 ties 0.3 s apart it vetoed 7, and 4 were still cancelled. Of 50 it completed 24, against 32 without it. At 0.5 to 0.6 s it vetoed none, and 7 to 13 were cancelled as before: read-backs and the votes on later orders fill the connection, and no vote can know the latter.
- Serving a missing check ahead of all votes and read-backs, from 3 s before `commit_at`. At 0.55 s none of 50 was cancelled, against 9 without it, but 7 with GO did not complete and 6 ended NO-GO for another reason. At 0.3 s, 8 of 30 were still cancelled.

An order needs about ten requests in all, so no order of requests carries a long stream below about 0.6 s. On that host a few were cancelled at 0.7 s too.

**Fix to try.** Plan the last check, the read-back and a reserve for votes as work with deadlines, and let a last check use the slack of a window. That changes the rules that keep commands inside their window, for a result that is NO-GO either way.

**Test.** `TestKnownIssueAdmittedStreamLeavesNoTimeForTheLastChecks`, which passes while the plan admits such a stream.

# A dense stream of orders gets yes votes and is then cancelled

**Found by.** An independent model's test of ca74da5.

**Symptom.** With no fault, 30 ties 0.3 s apart on a 60 ms gateway, with 2 s of travel, all got a yes. Then 11 were cancelled just before `commit_at`, as too busy for a check. At 0.55 s apart 6 of 40 were, and at 0.7 s none. dbb088a switches all at 0.3 and 0.55 s, with no limit on the age of its checks.

**Cause.** The plan counts only the requests of each window, here 240 ms of every 300. The two reads of each last check do not fit between them. At 0.55 s, votes and read-backs fill the rest. Both follow from the number of requests, and were not traced.

**Fix to try.** Plan each decision's last check as work in the 3 s before its `commit_at`, so that an order which does not fit gets a no at once. That switches no more orders, so the advised spacing of 250 ms must also grow.

**Test.** `TestKnownIssueAdmittedStreamLeavesNoTimeForTheLastChecks`, which passes while the plan admits such a stream.

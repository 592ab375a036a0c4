# A burst of votes cancels a sound pending order

**Found by.** An independent model's test of ca74da5.

**Symptom.** With no fault, 30 ties for much later were opened on a 60 ms gateway, 3.4 s before another order's `commit_at`. That order was cancelled as too busy for a check. dbb088a and the parent of 24c1f32 switch it.

**Cause.** A vote is promoted 1 s after its start, and an overdue check 2 s before `commit_at`. Promoted requests go in the order of promotion, so every vote that began over 3 s before `commit_at` precedes the check, however late its own `vote_by` is.

**Fix.** Votes have a `PromotionSlack` of 3 s, as read-backs have one, so an overdue check precedes those that began up to 6 s before `commit_at`.

**Cost.** A vote with little time left also yields to such a check.

**Test.** `TestBurstOfVotesYieldsToTheLastCheckOfAPendingDecision`.

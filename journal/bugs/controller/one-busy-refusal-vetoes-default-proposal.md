# One busy refusal vetoes a proposal with the default vote time

Fixed in [a yes rests on what was seen](yes-rests-on-what-was-seen.md#busy-refusals).

**Found by.** An independent model's test of f9d6c1e. A regression of that commit.

**Symptom.** A 60 ms gateway refused one read of a vote with exception 06, and answered every other request. With the default `vote_time`, an action on six breakers was vetoed in 8 of 8 runs. 74edac2 completed 6 of 6, with the last command about 1 s after `execute_at`. With 10% of all requests refused, 3 of 7 actions on five breakers were vetoed, against 0 of 7.

**Cause.** One refusal in seven responses gives [an upper bound](random-busy-refusals-cost-commands.md) of 32%, which nearly doubles the plan. The vote narrows the bound only by whole rounds of reads within half of its remaining time, and 500 ms leaves none. A `vote_time` of 2 s avoids the veto.

**Fix to try.** Use the bound only from the second separate refusal. That would bring back some partial switches on a gateway that refuses often. There was no time for an attempt.

**Test.** `TestKnownIssueOneBusyRefusalInAVoteDoublesThePlan`.

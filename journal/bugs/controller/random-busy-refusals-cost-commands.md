# A gateway that is busy at random gets a yes and loses commands

The open part is fixed in [a yes rests on what was seen](yes-rests-on-what-was-seen.md#busy-refusals).

**Found by.** An independent model's test of 6799bc9. 74edac2 has it too.

**Symptom.** A 60 or 80 ms gateway refused 30 or 40% of all requests with exception 06, at random. Of 19 default proposals with GO, on four or six breakers, 7 lacked a command while the other member switched. Each raised `failed`.

**Cause.** From the code: the plan takes the share of refusals from the vote's few responses, and plans its mean. It dilutes one or two refusals by 32 responses, and forgets all after 5 s without one.

**Fix, in part.** Once a connection has had a refusal, a plan by the latest times uses the Wilson upper bound of the share, at one standard deviation, over the responses since the last idle period of 5 s, up to 32. Older ones count too if they have three separate refusals. One long busy period counts as one refusal. The bound of a few responses is high, so a vote whose plan fails repeats its reads, for up to 1 s and half of its remaining time.

On real processes, with proposals 6 s apart and a `vote_time` of 2 s, each run ending at its first alarm:

| Gateway and action | Before: completed, vetoed, partial | After |
|---|---|---|
| 60 ms, 30% refused, six breakers | 6, 12, 2 (and 1 `unconfirmed`) | 1, 29, 0 |
| 80 ms, 40% refused, four breakers | 7, 4, 5 | 1, 23, 1 |
| 60 ms, 10% refused, six breakers | 11, 1, 0 | 8, 4, 0 |
| 60 ms, 30% refused, one breaker | 12, 0, 0 | 12, 0, 0 |
| 60 ms, one refusal in each vote, six breakers | 12, 0, 0 | 12, 0, 0 |

**Still open.** A vote whose few reads all get an answer, with no earlier refusals on record, plans for none: 13% of first votes on four breakers at 40%. Only more reads in every vote could show the refusals, and those would slow the votes on all sound gateways; that was not tried. No plan excludes a run of refusals in the window itself.

**Cost.** The vetoes of the table, and up to 1 s more for a vote that has met a refusal.

**Test.** `TestLatestPlanUsesAnUpperBoundOfTheShareOfRefusals`, `TestVoteSamplesRefusalsUntilThePlanFitsOrItsTimeEnds`. The open part: `TestKnownIssueVoteThatMeetsNoBusyRefusalPlansForNone`.

# `wired` fell from 99.65% GO to 64%

All figures are simulated.

**Cause.** A bisection gave de34a1b, [a needed fix](accepted-yes-gives-no-go.md). Levels now wait for all votes, and a lossy plan must fit its mean loss-free run after a yes at the end of `vote_time`.
On the wired route the offer, the votes and the first level cross the area relays, which takes 1.8 s. With two wired relays 50 levels take 7.9 s, and a deadline of 10 s leaves 9.1 s.

**Are the refusals needless?** Mostly: without that rule 97.3% reached GO on 400 stations, and 99.8% of the admitted, since votes are early and K is seldom near R. But those plans break promise 2 if
the loss ends, so the rule stays. The time must come from the route: wired relays that also carry offers and votes would save about 0.4 s, and the hop between two of them costs 0.55 s.

**Fixed on the way.** The model applied the loss of two radio links to hops with one or none. On 240 stations `predicted_go` rose from 98.4% to 99.6%, where all of the admitted reached GO. No refusal changed there.

**Test.** `TestKnownIssueWiredRouteRefusesATightDeadline`.

# Under loss a timely yes was too_late, or failed at a predicted_go of 1

Found by an independent model's test of f96d07f.

**Cause.** A plan with given rounds and deadline expected the last vote after half of `vote_time`.

**Fix.** Predictions and the loss-free fit use all of it. A test with a `vote_time` of 10 ms then showed that lost invitations missed the earlier `vote_by`. A free deadline now allows for
their repeats at 99%, and a given one as far as it has room. Fixed plans in fades get one fade more.

**Dropped.** Starting the loss-free fit at the guaranteed bound of the proposal: the `wired` case at 10 s fell to 68% GO, against 97%.

**Near the shortest deadline** a lost invitation still shortened its controller's time. With 20 members at 5% loss and votes after 0.93 s, 12 of 60 simulated decisions refused a timely yes, at a
`predicted_go` of 0.985. A run at such a loss is barely longer than a loss-free one, so it has no spare time, and an invitation had one copy.

| Attempt | Result |
|---|---|
| Refuse plans with no time for the repeats | None late, but the shortest deadline at 20% loss grew from 11.9 s to 13 s |
| More copies at any loss | None late. `TestGoRateFloors/backup_hub` fell from 35% to 24%; its seeds range from 22% to 35% |
| A second copy at any loss | None late at 5%. Two other floors at 20% loss failed |
| A second copy below 10% loss (kept) | None late at 5%, and up to 2 of 60 at 20% as before. `TestLostInvitationRarelyShortensVoteTime` |

It costs one more invitation for each member at such a loss, while messages take under 8% of the link. No fix removes the case: loss has no limit, and `vote_by` has one.

**Test.** `TestLossyPlanNeedsTheWholeVoteTime`. The cost is [recorded here](accepted-yes-gives-no-go.md#cost).

# Under loss a timely yes was too_late, or failed at a predicted_go of 1

Found by an independent model's test of f96d07f.

**Cause.** A plan with given rounds and deadline expected the last vote after half of `vote_time`.

**Fix.** Predictions and the loss-free fit use all of it. A test with a `vote_time` of 10 ms then showed that lost invitations missed the earlier `vote_by`. A free deadline now allows for
their repeats at 99%, and a given one as far as it has room. Fixed plans in fades get one fade more.

**Dropped.** Starting the loss-free fit at the guaranteed bound of the proposal: the `wired` case at 10 s fell to 68% GO, against 97%.

**Remaining.** With a deadline near the shortest, a lost invitation shortens that controller's time.

**Test.** `TestLossyPlanNeedsTheWholeVoteTime`. The cost is [recorded here](bug-accepted-yes-gives-no-go.md#cost).

# Guaranteed plans ended NO-GO without loss

Found by an independent model's test of f96d07f.

| Trigger | Cause | Fix |
|---|---|---|
| An earlier restart of a member | A hub sent on a dead session, and did not reopen its channel after the reset | A handshake beside the first frame on an idle link; the channel is reopened |
| A jittery member | One usual sample ended its anomaly | A history of 32 samples gives its jitter and median |
| Several slow members, or a remote one | Their delay counted as a queue. On an idle cell that false congestion sustained itself | A steady delay, or one that another link does not share, is subtracted |
| Most members slow (found by the new test) | Half of their delay was put on the relay | One fast link clears the relay |
| 12 non-members down | They filled the advert | Slow members go first, and overflow into a summary |
| Loss has ended | Keepalives bring too few samples | Probes after a run without loss |
| Generated `extreme` fleet 910051 (found by a sweep, also in f96d07f) | 16 samples overstated the relay's variance, which left none for the other class | Only a lower bound of it is subtracted |

**Failed first.** A baseline from the history alone missed members that became slow later, because congestion froze the history.

**Tests.** `TestGuaranteedPlansCoverUnusualMembers`, `TestDirectPlanReachesGoAfterEarlierRestartOfMember`, `TestFewSamplesOfTheOwnClassDoNotHideTheJitterOfAnother`, `TestLossEstimateOfIdleCellEndsWithinSeconds`.
The costs are not measured alone.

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

## A jittery tower or relay

Another model saw one such NO-GO. A simulated matrix of 192 fleets with a slow or jittery tower, and later a slow or jittery relay, showed five causes.

| Cause | Fix |
|---|---|
| A new link's single fast sample cleared the relay of its cell's delay | That needs five samples |
| One fast round trip to the deputy made a jittery tower's relay count as replaced, which dropped the cell's anomaly | The deputy's history must show no such jitter |
| An idle relay took the jitter of its own probes for a queue, and kept no history while congested | An idle station lowers no capacity estimate, and a link's known jitter is no queue |
| A slow relay's delay was split with its members, so a hop to another tower got half | Round trips to other relays give the relay's own part |
| A jittery cell raised the pooled class until its links showed no excess | What pooling hides of a cell is its anomaly |

The delay that stands for jitter also grew by half of that jitter, since a flood's single hops vary more than half a round trip does. That was not measured alone.

**Dropped.** Limiting a relay's own weight in its pool: it changed every plan of an ordinary fleet, and only the anomaly needs it.

**Test.** `TestGuaranteedPlansCoverUnusualTowerOrRelay`. Its last case fails only once the other fixes are in.

**Cost.** Plans through a jittery link are about a tenth longer.

## Jitter that starts under load

A busy link has no undisturbed samples, so the relay took new jitter for a queue. Its capacity estimate fell to 1 or 2%, and it kept no history.
A simulated matrix of 360 fleets, with 120 to 400 ms of jitter for each crossing, showed that this was common.

**Fix.** A queue keeps the order of frames, so the time by which a frame is overtaken is jitter. If two links of a cell show it, five times that
time is no sign of congestion. Plans add as much for such a link, up to 1.5 times the highest excess of its last eight round trips.

| Variant | NO-GO of about 3,600 admitted |
|---|---|
| Before | 182 |
| A bound that includes a congested cell's delay | 168: the lowered rate does the harm |
| Three times the reorder delay that three half seconds of the last 32 s reached | 43: at a lowered rate few frames are overtaken |
| Five times what two reached, for the capacity estimate only | 56: busy links still have no history |
| The same for plans too | 0 |
| With the limit from the last round trips, on 30 new seeds (chosen) | 0 |

**Cost.** About 1 KB for each link. With two such links a real queue below that size goes unnoticed, for up to 32 s after the jitter has ended.
Simulated together with the fixes for paths between towers and for `busy`, 80 `extreme` fleets went from a mean GO rate of 63.13% to 63.11%. Of 11 `degraded`
fleets of 60 stations, seven kept their rate and four lost 0.9 to 4 points, with more refusals in the three that were examined. The loss of 4 points comes with this fix
and one of 1.5 with the others, but not with the path anomalies. The mechanism was not traced.

**Tests.** `TestJitterThatStartsUnderLoadIsNoCongestion`, `TestPlansRecoverAfterJitterUnderLoad`.

## Jitter that keeps order

Such jitter gives no overtaken frame. The first decrease starts from the traffic, so the estimate fell to 4% at once, and stayed there: random changes of the delay counted as responses.

**Fix.** While a relay holds a guaranteed decision, its first decrease needs more loss than usual, or a queue of 2 s. A real bottleneck soon shows one of them, and
until then the promise still holds. If a link's round trips have been outliers for a second and the relay is under half full, plans also take a bound on its last eight.

| Variant, on six simulated combinations of 60 to 400 ms of jitter and load | NO-GO of the admitted |
|---|---|
| Before | 112 of 1,792 |
| The rule for the first decrease | 10 of 1,200 |
| And such round trips enter the history (dropped) | 0 of 1,200 |
| And the bound on the last eight (chosen) | 0 of 1,200 |

The history of a busy link kept those samples after a delay fault had ended: 12 `degraded` fleets fell from 97.9% to 88.0% GO after the recovery.

**Found by the existing test.** With seed 46 a member took its jittery relay for replaced, and planned without the cell's delay. The deputy's history had three samples, all
slow, which is too few for a jitter. Its median must now be fast as well.

**Dropped on paper.** Frames that overtake those of another link: a relay has about six round trips a second, which rarely overlap. Longer averages of the delay: the decreases
stop at eight queued frames, before the rate has fallen enough for that test.

**A regression, found by an independent model's test.** Levels are self-clocked, so at a tower that fell to 120 kbit/s a queue of 0.8 s neither overflowed nor reached 2 s. Of 200 real requests 11 to 84 reached GO, against
118 before this fix. A delay now also counts as a queue if consecutive round trips agree within 8%, if it doubles over three measurements, or if there was a decrease in the last 30 s. That gives 113, and one NO-GO in the 1,200 above.

**Cost.** A real loss of capacity is noticed later. On 18 simulated runs of such a tower the mean GO rate is 55%, against 60% without this fix and 65% at dbb088a. Single runs differ by 20 points either way.

**Tests.** `TestJitterThatKeepsOrderIsNoCongestion`, `TestGuaranteeKeepsTheCapacityUntilAQueueOverflowsOrGrows`, `TestGoRateOnDegradedLinks`.

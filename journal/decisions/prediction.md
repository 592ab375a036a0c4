# Predicting the time of a level

All figures are simulated, on tuning seeds.

## Problem

a234a0f used a formula fitted to the storm. On random fleets it predicted 99.5% and delivered 95.0%, and without loss it ignored jitter
and sync time.

## Under loss: sample a model

| Option | Result |
|---|---|
| A fitted formula | Wrong outside the scenarios that it was fitted to |
| Sampling the group's own links, with the measured delay, loss and fades | Kept: 99.4% GO where 99.5% was predicted. The mean error in surges fell from 4.3 to 0.65 points |

The model runs the real rule, that a level waits for the slowest member, so pipelining and group size need no coefficient. A correction by
observed level times was expected to fix its worst scenarios, but the first two had other causes:

| Worst `planned` fleet | Cause | After the fix |
|---|---|---|
| 93.1% | Idle members planned with their relay's first estimate, 6% loss where it was 23%, until a keepalive. A relay now announces each rise of 15% | 100% |
| 96.2% | The model sent a copy at every interval, and the fastest of many hid 180 ms of jitter. A quiet link sends two | 99.7%; stretch of the family 3.07 to 3.09 or less |

Also making lost values wait for a timeout in the model lengthened the periods of calm fleets by 9%, for no GO, and was dropped.

The next 48 fleets then had a worst of 90.6%, under a heavy steady load: levels took up to 1.6 times their plan, and the model could not
tell why. A relay now compares the levels of free plans with their planned time, and a free deadline allows for the ratio.

| Correction | Mean GO | The three worst fleets | Stretch |
|---|---|---|---|
| None | 99.46% | 90.6%, 96.5%, 96.8% | 3.36 |
| The ratio's excess over 1.05 | 99.64% | 96.1%, 98%, 98% | 3.40 |
| 1.5 times its excess over 1.03 (kept) | 99.69% | 97.0%, 98.8%, 98.0% | 3.42 |

A ratio below 1 is not used. One fleet showed 0.71 for ten seconds and then 1.19.

A failure that looked like a wrong prediction was not one. In one run all 8 NO-GO decisions of 103 shared a member, whose link was healthy
but nearly idle for its first seconds. A relay stopped repeating its first clock sample once it had round trips of its own, whether
or not the sample had arrived, and a member claims no level without one. It now repeats the sample until it is acknowledged, and that
run has no NO-GO. The cause is inferred from the code: 48 other seeds had 2 NO-GO decisions before and none after.

## Without loss: a bound

| Option | Result |
|---|---|
| Every wait for a frame takes a whole interval, and every delay its extreme | Refused 12 to 20% of the lossless storm, all of which would have been GO |
| The expected maximum over the members for each level, 4 deviations on the sum, and 0.8 of an interval for each wait | Kept: nothing refused there |

The first guess was that a worst case would be cheap because levels are short. It is multiplied by R, while real variation grows only
with its square root.

The kept bound is the reason that a seventh of the requests of extreme fleets are `infeasible`.

## Breaches that thousands of extreme fleets found

About one fleet in 600 had an admitted loss-free decision that was not GO. Each had another cause.

| Seed | Cause | Change |
|---|---|---|
| 11197 | Two fast members had a frame spacing of 157 ms, and the model gave a level 142 ms | A level takes at least one spacing |
| 13004 | Levels locked to the frames of a busy link, and periods had used up the slack | Cutoffs allow a whole interval for each wait. This adds 5% to the wait in `lossless`, and 0.6 s to its exposure |
| 13749 | The initiator's relay had the decision queued, so the wired hubs got no offer while the levels began | They get it once all have voted |
| 14270 | Stars filled the towers, after I had raised their limit to 90% | A guarantee keeps the limit of 40% |
| 16583 | The model had no queue at a tower of 239 kbit/s | The mean queue at 70% use. At 85% the loss-free storm fell from 99.6% to 99.1% |
| 16934 | Overflows during the handshakes looked like 0.4% loss, so the plan was not guaranteed | Below 1% a free plan is guaranteed. For all plans that cost the storm at 0.5% loss 1.7 points |
| 17693 | A relay and a hub together overflowed the queue of an 11 kbit/s link | Such a link gets no guaranteed star or flood |
| 60202, 61301 | Missed periods used three quarters of the slack, and a further one or a surge of offers then exceeded the rest | Periods leave all the slack that the bound and a backlog of offers need |

Step 4 of the contract is still a model with margins, and a larger sweep may find further causes.

## Tried for more GO without loss

| Change | Result on the worst fleets |
|---|---|
| The wait behind a relay's offers only on that member's path, and more of a star's slack for its invitations (kept) | `lossless` 43% to 48% |
| A flood in place of a refusal only on a quiet tower | `clean` 52% to 47% |
| Reserve 25% of a relay in place of 40% | `lossless` 42% to 46%, with a 10% longer wait. One `planned` fleet fell from 91% to 65% of the admitted |

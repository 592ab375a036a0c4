# Plans, reservations and pacing for wired cells

All figures are simulated. "Small storm" is `storm-wired` on 400 stations, 10 towers and 2 wired relays for 20 s, with seed 1. "Small area" is `storm-area` on 400 stations for 45 s,
with one tower dark for good and two dark for 3 s. Both were used for tuning.

## Problem

A level crosses six radio links through field relays and two through a wired one. The planner, the ledger and the scheduler all assumed a relay on its members' tower.
Two prototypes had tried wired relays with hard-coded cutoffs, on 200 to 800 stations and one seed:

| GO; wait | Field relays | Wired relays as hubs beside them | A wired relay for each cell |
|---|---|---|---|
| Storm | 99.9%; 10.5 s | 100%; 4.8 s | 100%; 4.3 s |
| `overload` | 69.6%; 19.6 s | 56.6%; 13.0 s | 100%; 4.5 s |
| `crowded-towers` | 100%; 9.4 s | 72.1%; 4.6 s | 99.8%; 4.7 s |
| `storm-area` | 79.0%; 16.5 s | 83.9%; 10.5 s | 83.5%; 9.5 s |
| `short-fades` | 100%; 15.1 s | 100%; 6.8 s | 98.8%; 6.3 s |
| `tower-collapse` | 39% | 11% | 97% |

The hubs lost because nothing paced the towers. Their tight step gave 63% GO in fades of 300 ms. Square-root cutoffs gained nothing over linear ones, and one field relay for a whole decision nothing in the storm.
The cells broke promise 2 on members with 11 kbit/s links, and made a fleet with 2 ms links infeasible.

## What each change gains

| Change | Scenario | Without | With |
|---|---|---|---|
| A wired failover takes 0.3 s and round trips, not 1.5 s | Small storm: wait; exposure | 5.59 s; 1.48 s | 4.81 s; 0.70 s |
| The step follows the slack | The same | 4.98 s; 0.87 s | 4.81 s; 0.70 s |
| The same, with field relays | The same | 8.56 s; 1.04 s | 8.16 s; 0.63 s |
| At most 12 frames a round trip from spare capacity, not 48 | Small storm: bytes; wait | 76.7 kB; 5.68 s | 65.9 kB; 5.83 s |
| More frames if the deadline needs them | 50 rounds in 10 s, 160 stations: GO | 86% | 100% |
| Up to 3 s more slack in fades | Small area: GO under a ceiling of 87.0%; wait | 83.2%; 8.2 s | 85.4%; 9.9 s |
| The answer names the members of a silent cell, or of an initiator that hears nobody | `storm-area`, two seeds: GO where 99.99% was predicted | 98.0% | 99.9% |

The first two rows allowed two round trips for a failover. One takes 0.15 s less, and `relay-loss` on 160 stations with a fixed time still has 100% GO on two seeds.

Slack that `max_skew` covers is free, so a plan always takes it. That matters only if the deadline has no room, since the least slack and the settle period exceed 2 s otherwise.

### Frames

With 16 frames a round trip the small storm has 67.9 kB, and with 8 it has 63.7 kB, at the same wait within 0.03 s. Field relays keep 48: with 12 their wait grew by 0.2 s, and at 5 decisions a
second 4% of the requests were refused.

A 10 s deadline refused large groups whose mean loss-free run missed it by 0.1 s. Their towers had room, so such a plan now shortens its interval. In its first seconds that costs 120 kB a decision, and 61 kB over 30 s.

### Slack in fades

Decisions that were running when a tower went dark for 3 s made most of the gap to the ceiling. The links need over a second more to recover, so 3.9 s of slack gave only 83.8%, and 5.4 s gave 85.2%.
The planner cannot measure such outages: one tower in a hundred has one every 7 s, and a relay hears about ten others. A share of the spare deadline would have doubled the exposure under
`steady-faults`. So the rule is a heuristic: links that fade get slack in proportion to the wait for a fade. It costs 1.5 s of exposure there. The first 0.2 s of that wait do not count, since fades of 100 ms in `crowded-towers` got a second that outlasted nothing.

### The step

The step came from the line with the least slack, and the slack was then raised for a stall. That slack absorbs slow levels too, so the step can be shorter. A plan then has less room for a rise of the level time: the one
in `TestPlanMissesMinGoAfterASteepRiseOfTheSlowdown` covers 16% and no longer 21%, so that test now uses the smaller rise. Applied to every plan, the shorter step took fades of 5 s on two relays from over 92% to 89% GO, and a surge
from over 69% to 68%. It now applies only under steady loss.

### Dark towers

In fades a link is suspected after about 2 s. Requests of that time named no unreachable member, and so counted as predictions. In one test 44 of them were NO-GO, and 20 once the relay reported a silent cell
and a timeout of the answer named all members. The rest came from initiators that suspected their relay and answered at once. At first those also blamed the other members in `held_up_by`, which an existing test caught.

## Wrong guesses

- **Slow members need a limit on frames by their link's rate.** A limit of 35% changed no GO rate and no violation in three fleets, and lengthened the wait under loss from 17.5 s to 20.6 s. Each link is paced already, so it was deleted.
- **The breaches on slow members came from the ledger.** In 4 of 158 `extreme` fleets invitations left up to 12 s late. A trace showed forced offers: an idle secondary relay passed the offer to a relay that had just refused it.
- **A wired relay is never slower.** A station that is alone on its tower is its own relay, so on a 4 ms link wired relays took GO from 61% to 11%. Placement now counts that case.

## Results

Each row is one seed that nothing was tuned on, except that the slack in short fades changed after `crowded-towers` gave 5.09 s. The rows are of different commits during this work. None had a violation or a far-off prediction.

| Scenario | Seed | GO | Wait; p99 | Exposure | kB |
|---|---|---|---|---|---|
| `storm-wired` | 3911 | 100% | 4.81 s; 8.6 s | 0.70 s | 60 |
| The same with no skew, 20 s | 3921 | 100% | 6.74 s; 10.6 s | 2.67 s | 66 |
| `regional-storm`, before an initiator named its members: 98.5% observed for 99.99% predicted | 3911 | 74.2% under a ceiling of 76.1%; 99.97% of unaffected | 9.96 s; 30.6 s | 4.3 s | 76 |
| `regional-storm`: 99.8% observed | 3921 | 81.4% under 82.7%; 99.99% | 9.97 s; 26.9 s | 4.2 s | 78 |
| `storm-area` | 3922 | 85.9% under 87.2%; 99.88% | 9.99 s; 25.7 s | 4.4 s | 29 |
| `crowded-towers` | 3931 | 100% | 4.76 s; 9.0 s | 1.7 s | 37 |
| `overload`, 600 stations, wired | 3911 | 100% | 6.96 s; 11.0 s | 2.6 s | 17 |
| `wired`, 30 s | 3911 | 100% | 6.57 s; 10.0 s | 2.5 s | 61 |
| `storm-16s`, 30 s, field relays | 24 | 99.50% | 10.5 s; 16.0 s | 2.7 s | 84 |
| The same with a skew of 2 s | 3921 | 99.25% | 8.74 s; 15.4 s | 0.9 s | 84 |

What fails in `storm-16s` are groups of over 30 with a high threshold, at the deadline, and requests that predict under 90%. The prediction allows all of `vote_time`, and so overstates
failures about four times with prompt controllers. Correcting that needs a measurement of the controllers.

| Family | Fleets | Result |
|---|---|---|
| `extreme` | 1,500, half wired | 82.8% GO with wired relays and 65.1% without. One `busy` came after 1.77 s against a limit of 1.50 s, at 430 requests a second on 32 kbit/s links without wired relays (seed 921489). A later commit did not repeat it, and the cause is untraced |
| `lossless`, 100 stations | 103, half wired | No violation |
| `clean`, 150 stations, wired | 80 | 99.9% GO, against 85.8% at 742104a without wired relays |
| `degraded`, 80 stations, wired | 14 | 83.7% GO. The three fleets under 36% have a delay fault. In the one that I checked, two crossings of it for each round exceed the deadline |

Of 158 `extreme` fleets, 3 had less GO with two wired relays than without. Two had lone stations, on fast links and on 12 kbit/s, and now keep their field relays. The third, seed 910018, is untraced: it admits 54% of an overload in place of 60%, with a wait of 47 s in place of 131 s.

That was no lack of capacity. A free deadline lets a burst wait for as long again as itself, and a wired route's is a third as long. With earliest execution it now allows three times that, and the seed has 97% GO with wired relays,
at a wait of 70 s, against 62% and 133 s without.

## `degraded` stays under 85%

24 new fleets of 80 stations with two wired relays had 76.5% GO. Of the nine under 61%, seven have a delay fault for which two crossings in each round, with the usual delays, exceed the deadline, so those requests are rightly `infeasible`.
One more is near that limit, and the last has eight times its load on towers with a fifth of their rate at 58% loss. The other fifteen average 98%. The family's mean thus follows how many such fleets a sample has. I changed nothing.

## Whether the slack in fades is needed

It is, for outages of 3 s. But on a tower's return its secondary relay took over nearly every member before the primary one had declared them again: 800 invitations and 1,600 declarations for one tower. It now waits for as long as
the members were silent, up to 2 s, as a helper of a field relay always did. 160 stations of `storm-area`, one outage of 3 s, six seeds:

| Most slack for fades | GO and wait before | With the secondary relay's wait |
|---|---|---|
| 3 s | 98.44%; 10.69 s | 98.88%; 10.62 s |
| 2.4 s | 98.18%; 10.30 s | 98.41%; 10.22 s |

The limit is now 2.6 s. With an outage every 8 s, 1 s in place of 3 s cost 4 to 5 points.

## Execution splits under steady faults

`steady-faults` with wired relays and a skew of 2 s had 10, 13 and 11 in about 3,600 decisions each, 0.31%. In the two runs that I read, 16 of 24 were a crash in the last 0.8 s before the execution, and 8 were splits within the bound.
A spare slack of 0.65 s in place of 1 s gave 0.26% at the same GO rate. It was not kept: the difference is 6 decisions, no fault of that scenario lasts the 1.1 to 1.5 s that it gives up, and a skew would no longer save its whole length.

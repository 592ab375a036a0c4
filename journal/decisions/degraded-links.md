# Links that are worse than planned

All figures are simulated. A number such as 11016 is a seed of `degraded`, with earliest execution. Single runs are chaotic: the same
scenario moves by about 2 points with any change, so smaller differences below are weak evidence.

## Problem

On seeds 11000 to 11039 `degraded` had 52.6% GO, 92.8% after the recovery (worst 8%), and up to 10% queue loss. `overload` delivered 1,705 GO
a second against the release's 1,980. Counts of refusals by cause, each relay's state and each tower's traffic by kind showed five causes.

| Cause | Evidence |
|---|---|
| A longer path was taken for a queue | The estimate fell to 0.01 before the delay became the baseline, and jitter then kept it there |
| A paced relay looked dead | It received 44 times its limit and could not acknowledge. Failovers filled the tower, also after the fault |
| Traffic ignored the estimate | Control messages, failover links and wired links used nominal rates |
| A full relay was forced | Its busy share expired between its rare acknowledgements and was not applied to routes under loss. 1,900 decisions waited at one relay |
| The ledger refused for frames that were never sent | Reserved frames were above 0.85 at a utilization of 0.23 |

## Capacity

| Change | Result |
|---|---|
| Undo decreases that change neither delay nor loss | Alone nothing: the restored relay filled a tower that was really slow, with 5.8% queue loss in 11016 |
| A deeper test while frames are lost (kept) | 1.1% queue loss. Later, switching off the frames' fates cost 1 point on five seeds |
| Pace at no less than half of the actual traffic (kept) | 11016 recovered 100% against 30% |
| No pacing at the estimate at all | The same there, and `tower-collapse` 56% against 64% |
| Decrease from the traffic, not from the limit (kept) | `tower-collapse` 63% to 66%; 11005 recovered 49% to 89% |
| Links that bypass the relay follow its interval scale (kept) | 1.4 points on five seeds |
| No fast frames for left-over entries to a congested peer (kept) | 1.1 points on the same |
| Members and wired relays estimate too (deleted) | A hub fell to 0.00 for one slow tower. A member's 0.01 outlasted a delay by 10 s and broke promise 2 |

On 20 small fleets whose towers had a fifth of their rate, the first reaction undershot to half of the real capacity and stayed there for 5 s:

| Variant | GO |
|---|---|
| Growth with the cube of the time, queue gain 3 | 81.3% |
| Queue gain 6 | 86.1% |
| And CUBIC's curve, which returns to the share before the decrease (kept) | 88.1% |

A faster fall of the interval scale, and decreases by 0.7 in place of 0.5, gained nothing. Scaling the messages' share with the capacity gave from
-2.4 to +2.3 points, depending on the other changes. It is kept since messages otherwise take 81% of a slow tower.

## Admission under loss

GO a second is of `overload` on 600 stations, scaled to 2,000. The release has 1,984 there. Each row adds to those above it.

| Change | Earliest | Fixed | Also |
|---|---|---|---|
| No limit on reserved frames without a guarantee | | | With other changes, 11013 from 27% to 38% |
| Busy shares apply to the whole route under loss too | 1,852 | 1,772 | 11013 to 44% |
| Invitations count as traffic when they leave the queue | 1,865 | | Without it the next row has 1,902 |
| Messages grow until the interval scale is 1 | 2,008 | 1,687 | Levels that start late squeezed the messages |
| Levels keep at most 0.45 | 2,021 | 1,865 | 11013 to 52%, 11017 from 47% to 52% |
| No star or flood while a relay is queueing | | 1,910 | 11013 to 61% |

A fresh seed, 11519, then had 13% GO among the admitted and 9% after the recovery. Wired plans were forced on full relays after the timeout, and
the members' links gave invitations only what the overbooked frames left.

| Change | 11519: admitted while degraded; recovered | GO in 11002 |
|---|---|---|
| Members' links give way to invitations too (kept) | 28%; 99.8% | 53% |
| And no timeout admits a plan that bypasses the relays while one is queueing | 91%; 100% | 20% |
| The same, but within 10 s of a refusal (kept) | 94%; 100% | 47% |

Busy shares along the route first shed urgent requests too, which left 85% of them in `urgent`. They are now exempt under loss.

| Dropped | Result |
|---|---|
| While a relay is queueing, refuse when the route does not answer in time | 98% of the admitted, but 11013 22% against 38%: in fades the silence is loss |
| A later or a wider ramp of the busy share | 1,672; 1,818 |
| Messages grow until the interval scale is 1.2 | 2,014, and 96.9% of the admitted |

At full size `overload` then delivers 1,984 GO a second.

## Long fades

| Change | `long-fades`, 99.6% predicted |
|---|---|
| Silences above 2.5 s are outages | 51% |
| The limit is 8 mean fades, and the relays' loss is averaged without trimming | 72% |
| Only if four relays see such fades (kept). Otherwise one short outage in a small fleet lengthened its timeouts for minutes | 67% |
| At most 16 repeats in a fade (kept). A link remembers 128 frames, so it lost the start of a fade, and the fit returned no loss | 76% |

The estimate takes about 25 s to converge, and later decisions have about 88%. The prediction is still wrong: it takes the sum of the levels for
normal, and a stall of 5 s is exponential. The longer memory costs `past-fades` 7 points. [prediction-feedback.md](prediction-feedback.md) has the design that replaced it.

## Mechanisms switched off

| Mechanism | Without it | Decision |
|---|---|---|
| Queue of late offers | Within 0.7 points in four fleets with `ride_through` | Deleted |
| Late offers reserve nothing | 1.2 points less in two of them | Kept |
| Probes after a refusal | At most 1.2 points less in 13 scenarios with a past fault, and the same in most | Deleted |
| Later copies are further apart | 2 points less on slow towers, 4 in `tower-collapse` | Kept |
| Sparser repeats for decisions with time to spare | The same GO rate, 8% to 16% more bytes in fades | Kept |
| Tower share left to wired links | 2.4 points less in one of two wired fleets | Kept |
| Busy share from the offers' rate | No change in `overload`; not tried without loss, which it is for | Kept |
| `Slowdown` | 1.4 points more on slow towers; the truth of the prediction was not compared | Kept |

## Result

| `degraded`, seeds not tuned on | GO | Admitted while degraded | Recovered | Worst queue loss |
|---|---|---|---|---|
| 11600 to 11639, earliest | 69.3% | 93.4% | 99.8% | 1.6% |
| 11600 to 11623, fixed | 77.1% | 98.6% | 99.9% | 1.6% |

These seeds are easier: on 11000 to 11039 the first half of the changes moved the GO rate only from 52.6% to 54.0%. Seed 11005, with wired relays
and a surge on a slow tower, still has 4.5% queue loss and 93% after the recovery.

## Wrong guess

Most refusals in `degraded` are not needless. An added delay of 400 ms makes a level take 2 s, and no plan fits while it lasts. The release
admits those requests and gets GO because the fault ends after 40 s. With earliest execution, decisions that are running when a fault begins also miss
their cutoffs, which costs about 9 points.

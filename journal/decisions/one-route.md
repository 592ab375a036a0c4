# Which routes earn their code

All figures are simulated, on seeds that nothing was tuned on. Commit 742104a is the last with every route.

## Problem

Levels could take the area route, a wired hub, a star, a flood, a backup hub or a root. Each had its own costs in the ledger, its own pacing and its own fallback, and
[wired cells](wired-plans.md) would have had to work with all of them. The rule was that a route stays only if it gains 2 points of GO on unseen fleets.

## Deleting all five

Fleets without wired relays. `tight` and `clean` have 150 stations and 20 s of load, and the others 200 stations or their own size.

| Family | Fleets | GO with all routes | With the area route alone | Wait | Bytes |
|---|---|---|---|---|---|
| `extreme` | 171 | 62.6% | 62.3% | +1% | -9% |
| `lossless` | 21 | 96.5% | 96.5% | 0% | 0% |
| `surge` | 15 | 99.9% | 100.0% | 0% | 0% |
| `degraded` | 21 | 53.5% | 53.9% | -4% | -3% |
| `tight` | 80 | 84.8% | 78.1% | -3% | +4% |
| `clean` | 80 | 85.8% | 77.2% | +1% | +6% |

The first sample of `tight` had 18 fleets, and one of them made nearly all of the difference. I took that for an outlier, and 80 further fleets showed that it was not.
Their deadlines allow 2.5 hops a level. With one class of link the area route needs 3, so the requests become `infeasible`.

## Each route by itself

Points of GO over the area route alone. Only the fleets that the deletion had moved by over 2 points were run again, and the others count as zero.

| Route | `tight` | `clean` | Result |
|---|---|---|---|
| Star | 4.9 | 5.0 | Rewritten, below |
| Backup hub | 6.4 | 0.0 | Deleted. It serves lossy plans only, and the star has three quarters of its gain there |
| Flood | 2.8 | 4.1 | Deleted. With the star, the flood and the rest add 1.7 points in `tight` and 3.5 in `clean` |
| Root | 0.2 | Not run | Deleted |
| Wired hub | | | Replaced by wired cells |

The root mattered on long routes, which the families seldom draw. One seed each, on reduced fleets:

| Scenario | With all routes: GO; wait | Without |
|---|---|---|
| `fleet-wide`, 1,000 stations | 100%; 15.4 s | 100%; 17.2 s |
| `scattered`, 800 stations | 99.9%; 13.9 s | 98.1%; 16.0 s |
| 200 stations on 20 towers, groups of 15 to 25 from the whole fleet, 12 s for 20 rounds | At least 99% | 56% |

Such fleets should run wired relays, between which reports cross no tower.

## The star that stays

It is chosen only in place of a refusal of a request with both rounds and deadline. The hub is an ordinary relay without peers, so it needs no type, map or channel flag of its
own. Each relay decides from its own measurements whether its tower has room, so adverts carry nothing for it. It gains 4.6 points in `tight` and 5.4 in `clean`.

I considered making the hub the route's only relay, which needs no new code in `dissemination`, and did not build it. No ledger would own those bytes on the members' links
and towers, a member behind a NAT could not be invited, and level 1 would come from a station without samples of the members' clocks.

Stars slow each other down before a short fade is measured, since a value then repeats more often than its reservation allows. In one fleet 38% of the admitted reached GO when stars could
take 70% of a tower and had the tighter step of other plans. With 55% and the old step it was above 95%. Another fleet still has 71%, against 80% at 742104a.

## What the deletion uncovered

| Test | Cause | Rule now |
|---|---|---|
| Jitter that keeps the order of frames gave 3 NO-GO without loss | A flood had hidden it. A busy link to the secondary relay had one sample in its history, so the relay counted as the only slow station and was replaced | The median of the newest round trips must be fast too |
| An anomaly outlasted its delay by 48 s | A round trip within the usual jitter counted as part of a gradual fall | It must exceed 3 deviations |

## The whole storm

The families did not show this cost. `storm-16s` with seed 5101 and no wired relays has 99.60% GO at 742104a, 99.10% directly after the deletion, and 99.04% with the star and all later changes.
The GO rate of the admitted stays at 99.6%, and about 100 more of 17,800 requests are refused. The backup hub served requests that predicted under 90%, so it is the likely cause. It was not restored alone to confirm that.

## The star breaks promise 2 after a period of loss

Real processes, 12 stations on two towers: 20 s after 20% loss has ended, 12 requests at once for 20 rounds at the shortest accepted deadline, with votes after 0.9 s. In six runs from a4705158 on,
1 to 5 of 40 requests ended as `votes_missing` with no datagram lost. Two runs of its parent passed, and so did two without the period of loss. The guess is that these plans still count as lossy, so their
invitations leave too late for `vote_time`.

That was the cause, and the star only exposed it: a relay counted a lossy plan's time for invitations from two round trips after the offer's arrival, and `vote_by` counts it from the creation. On the virtual
clock, 5 to 7 of 11 admitted requests failed. The longer wait now needs a frame that the relay has lost within two round trips of the creation, or an empty queue, so nothing changes while the loss lasts.
Of that burst 3 are now admitted, and 14 to 16 of 30 with a deadline that is 0.6 s longer (`TestBurstAfterLossHasEndedLeavesAllOfVoteTime`). I did not try the strict time for all lossy plans, since it would refuse each offer
that loss has delayed.

## What came back

Two points of GO on the families was too coarse a rule: it let through refusals that users of the last release would have met. One seed each, without wired relays.

| Change | Scenario | 4e98aa9 | Without | With |
|---|---|---|---|---|
| The [root](root.md), as it was, on routes of field relays | 200 stations on 20 towers, groups from the whole fleet | 100% | 56% | 100% |
| A lossy star takes over only its last levels | Groups of 25 to 30, 50 rounds in 13.5 s | 33.5% | 10.5% | 43.5% |
| The prediction uses the measured time of the votes | `storm-16s`, 40 s, skew 2 s, seed 7101 | | 98.46% | 99.11% |
| The star for the last levels, on top of that | The same | | 99.11% | 99.38% |

**The votes.** Each member times its invitation to the news that all have voted, so no advert carries it. In that storm the prediction went from 98.3% to 99.4%, for 99.5% observed. Only requests with both rounds and
deadline use it, and only up to the default `vote_time`.

**The star** replaces the backup hub. The plan names its first level, so the hub decides nothing, and the ledger reserves the square of its share of the levels. A goal of 95% gave 46% GO in the second row,
98% gave 30%, and `min_go` alone 44%. The fewest possible levels left a burst's invitations no time (3 of 30 admitted in place of 14), so a star also takes the levels that cost its towers next to nothing.

**What did not help the storm.** On 800 stations, where 98.4% to 98.9% reached GO:

| Attempt | GO |
|---|---|
| A star for every plan under 97%; under 99% | 95.7%; 91.1% |
| The same with almost no reservation | 94.5%; 75.5% |
| Late decisions shorten their interval to a quarter, gradually or at once; to 0.7 | 97.4%, 97.3%; 98.2%, against 98.4% at a half |
| An earlier catch-up, half or twice the weight of members against relays, copies of all invitations, less slack for fast members, slower replies | Each within 0.2 points of the 98.7% without it |

The relays' links are full, and a mean frame has 64 bytes, 48 of them headers and tag. What one decision gains there, the others lose.

**Behind a NAT.** Seed 73003 of `field` had 7 NO-GO without loss, all in stars. A member behind a NAT contacted the hub only after a level had stalled, and with round trips of 0.75 s the stall and the handshake outlasted the slack.
It now does so two levels before the hub's first, if the hub has not reached it (`TestStarReachesMembersBehindNATInTime`).

The whole `storm-16s` then had 99.41% and 99.42% GO at a wait of 10.7 s, and with a skew of 2 s 99.30% and 99.34% at 8.8 s (seeds 8101 and 8102). At most 8 of 18,200 requests were refused. The goal was 99.5%.
Of the 104 decisions that seed 8101 loses, 4 are refusals and 100 are NO-GO of admitted ones, at a mean prediction of 99.35%. Large groups have 98.57% GO and the worst tower 95.85%, so a lower `min_go` would gain nothing.

# One planner, and estimates that recover

Release 0.2.0 had a guaranteed and a lossy planner, and the loss estimate chose between them. Better links then gave a lower GO rate, and a past
fault kept refusing requests. All figures here are simulated, on scaled fleets and on seeds used for tuning.

## The storm without loss

| Step | GO rate |
|---|---|
| The strict ledger | 41% |
| Sampled waits for a frame, at least 0.3 of an interval | 55% |
| A link reserves no more frames than its levels can need | 87% |
| A claim is a reply, and does not wait a whole interval | 93% |
| Relays lengthen the interval if level 1 comes early | 99.3% |

## The threshold that remains

I wanted the loss-free bound to apply at every loss rate. On 14 `tight` fleets that gave 85% GO against 99.75%. The planner therefore still
asks whether loss is all but certain, for each decision. The shortest deadline for 5 members is 6.1 s at 2% loss and 7.3 s without.

## Capacity

A delay-based multiplicative decrease with cubic recovery replaced the area's pressure signal. `tower-collapse` at `min_go: 0.25` and a fixed
time went from 15% to 51%, to 62% with half the tolerance, and to 75% with a gentler decrease and a smaller gain.

## Deleted and restored

| Removed | Result |
|---|---|
| The backup hub | 82.8% GO without, 82.5% with. Deleted |
| Shedding at the initiator's relay | 371 breaches of promise 2. Restored without loss only: under loss it cut `overload` from 70% to 63% |
| The scheduler's floor for reserved intervals | Breaches of promise 2. Restored |
| The wide ramp of the busy share | `overload` fell to 51%, together with a longer queue. Restored |

[degraded-links.md](degraded-links.md) and [ablations.md](ablations.md) have later ones.

## Where the refusals come from

I logged every plan of one storm on real processes (50 machines, 8,983 requests, 91.44% GO). The planner made all 579 refusals and the relays none. Of
those, 507 were below `min_go`, with a median prediction of 87%: groups of about 32 with a level time of 324 ms, against 280 ms for admitted ones. The
deadline has room for 287 ms a level. Slow disks and hosts made the difference, so only faster levels can remove these refusals. A simulated fleet in
which a tenth of the stations have 25 ms syncs and more jitter shows the same, at 83% to 91%.

At light load most refusals of `tight` had a feasible star, which was ruled out because the tower could not carry one for every decision. That test now
applies only if another plan exists.

| GO rate | Before | After |
|---|---|---|
| `tight`, 22 fleets, fixed time | 86.9% | 88.5% |
| `clean`, 22 | 86.8% | 88.1% |
| `lossless`, 22 | 91.5% | 91.7% |
| `extreme`, 300 | 61.5% | 61.8% |
| `degraded`, 12; of those admitted while degraded | 66.5%; 93.4% | 66.5%; 92.6% |

Seeds 15 and 21 cost 9 points of `tight` and of `clean`. By the model their R levels do not fit even in a star without loss, so promise 2 requires the
refusal. Release 0.2.0 admitted them in `tight`, and had 67% and 52%.

## A relay that refused for a millisecond

An idle relay sometimes answered `busy` after the initiator's disk had been full. I blamed the offer's due time, wrongly. The relay found a member
slower than the plan's round trip, although the plan had seconds in reserve. A member may now use half of that reserve. Of 12 concurrent runs of the
daemon's test all failed before, and none after.

The close margin used the bound for a mean over R syncs, but covers a single write. With 25 ms syncs one result came 2 ms after the deadline.
It now uses the bound for one sync.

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

The late queue and the root have no ablation yet.

## Open

- `long-fades` has 56% GO where 99.8% is predicted. Release 0.2.0 had 67%.
- The send rates of the late queue and the token buckets do not follow the capacity estimate's rules.

# Failover

All figures are simulated, from one run each unless seeds are given. The small fleet is 240 stations, 6 towers, the default links and
loss, and 36 decisions a second of 50 rounds in 25 s, for 30 s. "Unaffected" is `go_rate_unaffected`.

## Problem

The first failover of the layered network had two rules: a relay that cannot hear another says so and the rest pass that one's news on,
and a relay serves every member that nobody else serves. Healthy runs were at 100%. Faults were not:

| Fault on the small fleet | GO | Unaffected | Bytes per decision |
|---|---|---|---|
| None | 100% | 100% | 62 k |
| 5% of pairs cut | 69.8% | 69.8% | 97 k |
| 5% cut one way | 75.7% | 75.7% | 99 k |
| Busiest tower dark for 2 s | 86.1% | 94.9% | 87 k |
| Busiest tower dark for 12 s | 61.3% | 95.5% | 85 k |

The first guess was a hole in the rules, such as two cuts in one route. A trace of failed decisions showed something else: offers waited
up to 20 s on links that worked. A degraded relay sent its whole state to every peer at every level, about ten such entries filled a
frame, and entries went before messages. Relays that lacked an offer were then taken for dead, which made more relays degraded.

## Options

| Option | Result |
|---|---|
| Whole states from a degraded relay | The table above |
| Tunnel a cut link's datagrams through a third station | Rejected on paper. It covers cuts alone, so takeover is still needed, and it compounds the loss and mixes two paths in one estimate |
| Let a level speak for the last acknowledged cover | Rejected on paper. Safety would depend on the order of values, and a value can overtake its opening |
| Fix the scope in the channel's opening, and open another channel to change it | Chosen. A level stays one bit, and a value cannot be read with another scope |

With a scope per channel, forwarding is just a larger scope, so one code path serves a healthy relay, a helper and a forwarder.
The rules are at the top of `internal/overlay/dissemination/failover.go`.

## Steps

| Change | Measured effect |
|---|---|
| Scopes, and requests to one helper | 5% cut: 69.8% to 100%, at 64 k bytes. The 2 s outage got worse, 86.1% to 80.7% |
| No failover while the relay's own link returns; forwarding only of a relay just heard; partial votes at intervals. The transport began to count entries at their real size in the same step | 2 s outage: 80.7% to 100% |
| No offer after `vote_by`; late offers wait for the link; a relay that was unreachable is not called silent | 12 s outage: GO 63.9% to 67.9%, unaffected still 95.7% |
| Late offers are not debited | 12 s outage: unaffected 95.7% to 99.8%. Their backlog had made relays answer `busy` |
| An initiator takes over only once another station answers; late invitations take a quarter of a link; nothing is sent for a decision that cannot reach GO | 30 s outage on 320 stations: unaffected 90.0% to 99.9%, tower queue drops 120,000 to 8,000 (the second run was 8 s shorter). `ride_through` fell from 98.5% to 97.0% |
| A late offer stops waiting 5 s before `vote_by`; partial reports back off | `ride_through` 97.0% to 99.0% |
| Late offers may fill 1,200 bytes of a link, not 300 | `ride_through` 99.0% to 99.6%, as in a234a0f |
| A restarted member reports its result on the route (in the engine) | 12 kills: false alarms 172 to 0, bytes 75 k to 58 k |

The recurring mistake was to treat a link's state as news of its peer. When a tower returns, its links recover over about 3 s, in any
order. Its stations then see a dead relay beside live neighbours, and all fail over at once, through the one tower.

## What did not work

On 200 stations with a 4 s outage and a 16 s deadline:

| Attempt | Result |
|---|---|
| Probe all links of an outage again when one returns | GO 77.8% to 76.5%, worse in 5 of 5 seeds |
| No shorter frame interval for a decision that is behind | GO 77.8% to 76.7% |
| Suspend failover for 1.2 s after any peer returns | GO 77.4% and 77.5% in 3 seeds; not kept |
| Let the scheduler's capacity estimate recover five times as fast | Unaffected 99.4% to 99.9%, but 99.7% to 95.1% under a `tower_rate` fault; not kept |

## After the first round

Thirty random fleets of 400 stations with 2 to 6 random faults each had no violation. Unaffected was at least 99.4% in 22, and its mean
was 95.4%, or 99.4% without the two worst. Those two, at 2% and 76%, reach only 43% and 76% with no fault at all, and 1% and 56% in
a234a0f. On three others a234a0f has 100% where this build has 93.5% (refusals), 97.6% and 97.9%.

| Scenario | GO | GO in a234a0f | Ceiling | Unaffected |
|---|---|---|---|---|
| `tower-dark` on 320 stations | 70.2% | 73.7% | 96.7% | 99.7% |
| `ride-through` on 320 stations | 99.6% | 99.6% | 100% | 100% |
| `crashes` | 63.1% | 72.3% | 96.4% | 100% |
| `mixed-faults` | 18.1% | 25.9% | 88.1% | 81.8% (82.6% in a234a0f) |
| `rolling-restart` | 46.9% | 47.8% | 100% | 100% |

## Second round: where decisions are lost

Each lost decision of the `faults` family was classified by the phase in which it stopped, and each bad seed was run again with no fault.
"Small outage" below is the small fleet with 50 rounds in 30 s for 60 s, 0.5% of pairs cut, and its busiest tower dark from 30 to 60 s.

Wrong guess: that the bad seeds were failures of failover. Most of their loss remains without a fault.

| Seed | Unaffected | GO with no fault | Cause |
|---|---|---|---|
| 27 | 1.0% | 57.3% | Refusals: groups of 25 to 40 from the whole fleet. A refused decision is unaffected, and nearly every admitted one meets a fault |
| 10031 | 16.6% | 30.6% | Scattered, and too slow: level 15 of 50 |
| 11 | 75.3% | 77.1% | Scattered, and too slow: level 70 of 100 |
| 21 | 89.9% | 91.9% | Relays took links with 3% loss in fades for lossless, and refused for a guarantee |
| 45 | 91.5% | 98.2% | Cut pairs, with no spare time for the hop of forwarding |
| 15 | 97.2% | 99.6% | An outage entered the loss estimate (74% for 13%), so requests were infeasible |

### What the rules force

`go_rate_ceiling` follows its definition: levels of one hop from the creation, which wait out a crash and then go on. A scratch copy added one
rule after another to that ideal run, with each decision's real threshold and times. The family is 27 seeds from 1 to 30.

| Ideal protocol | `crashes` | Small outage | Family |
|---|---|---|---|
| The ceiling | 96.4% | 96.5% | 97.9% |
| A restarted member takes no part | 88.5% | 96.5% | 94.1% |
| Every level is synced | 87.7% | 96.5% | 94.1% |
| No level in the settle period | 87.6% | 95.6% | 94.0% |
| Levels start at the plan's `commit_at` | 81.3% | 91.1% | 92.5% |
| Levels take 2.3 hops of nominal delay, about the area route without loss | 76.9% | 86.0% | 91.6% |
| The product in the same runs | 71.7% | 74.2% | 89.0% |

So the rules alone keep every one of the three more than 5 points from its ceiling. The model still lets a member with a lost or old disk
execute, which the product must not. The rest is the level time under load, and the seconds that a returning tower needs.

### Changes, each measured by itself

| Change | Effect |
|---|---|
| Probe the stations that an overdue level waits for (ed455ef) | A member that was cut from its relay before `commit_at` was never suspected, since nothing was in flight. Quiet fleet with 2% of pairs cut: 99.3% to 100% |
| A YES is accepted until a fifth of the levels fit (71d78ae) | Small outage 62.8% to 68.8%; seed 20, 76.7% to 83.1% |
| Late offers wait in one queue, newest first, whatever the peer's load (9ba320e) | Small outage 68.1% to 68.9%. Oldest first costs 0.7 points |
| An isolated station tries one further link in 2 s (9ba320e) | 68.9% to 72.4%, and 68 to 58 kB. Reconciliation had each dark station in handshakes with most of the fleet: 800 kB/s, for a tower of 500 |
| Control messages lose their overbooking at a congested relay (9ba320e) | 72.4% to 73.5% |
| Fades count as over only after their mean spacing, and not after 600 frames | Seed 21, 89.9% to 98.9% |
| In fades a relay's own loss counts no more than a neighbour's | 17 fleets with fades: 22 lost decisions to 17. One run each, so this may be chance |
| A root for long routes (a786979) | Seed 27 with no fault 60.7% to 75.8%; spread 8 at 180 a second on 400 stations 67.0% to 77.0%, and to 84.6% when chosen more readily. With the new ledger 87.9% and 100% |
| A relay that restarts after a takeover gets the offer again | Otherwise nobody watched its helper. Relays killed in turn, without and with fades: 99.4% and 99.1% of unaffected to 100% |
| No copies of entries to a peer at stretch 4, and a stretch of up to 16 | Seed 20046, 47.0% to 66.9%. Its `tower_rate` fault alone: 30.5% to 55.9% with the first, 41.4% with the second, and 79.4% with both |

Wrong guesses. The order and the share of late offers seemed to limit a returning tower; a share of 0.25, 0.6 or 1.5 gave 69.2%, 68.9% and 69.2%
until a count of bytes by sender showed the handshakes. Under `tower_rate`, the first suspects were the frames sent for left-over values (29.9%
without them) and a capacity estimate that falls too fast (27.0% when slowed). A trace of one link showed 130 repeated entries in every frame.

### The fall in `crashes`

The late start is the whole cause: with levels from the creation, GO is 74.6%, against 64.2% with it and 72.3% in a234a0f. A later `vote_by`
gives 64.5%. A restart costs the decision before level K, and risks an execution split after it, so the two figures trade through the time of K alone.

| Reserve | `crashes`: GO, exposure | `station-loss` |
|---|---|---|
| 1.5 s | 64.2%, 5.9 s | Exposure 11.1 s; 22 to 28 execution splits |
| 4.5 s for every plan | 71.4% | Not run; it adds 3 s to the exposure |
| 28 loss-free level times, less what faster levels make up | 72.1%, 8.9 s | 11.7 s; 25, 24 and 30 for seeds 41 to 43 |
| The same with 31 | 73.4%, 9.6 s | 12.1 s; 30 for seed 43 |

30 level times met both limits (71d78ae), and was then removed. It was fitted to these two scenarios, it is twice a usual failover, and it buys
GO with the split that damages equipment. On `crashes` seeds 1 to 3:

| Reserve | GO | Execution splits | Exposure |
|---|---|---|---|
| a234a0f, levels from the creation | 72.3%, 70.1%, 70.6% | 47, 45, 50 | |
| 30 level times | 73.3%, 70.4%, 71.0% | 49, 54, 55 | 9.0 to 9.4 s |
| 15 level times, about the same as 1.5 s | 65.4%, 62.1%, 63.0% | 43, 43, 45 | 5.8 to 6.1 s |

On 24 `faults` fleets the longer reserve gave 98.5% of unaffected against 98.3%. The decisions that `crashes` loses to the late start are those
with a member that crashed, and NO-GO is the safe end for them.

### Designs that lost

| Design | Commit | Result |
|---|---|---|
| An initiator delays a late offer by 15% of its age | 78ec7e0 | Small outage 72.4% to 72.3% |
| Late offers start only while the relay's stretch is at most 1 | a597388 | 69.2% to 65.0%: the relay is congested for seconds |
| Levels start at once unless a late start halves their time | fef92ea | `crashes` 74.6%, but up to twice the exposure with no failover that needs it |

### False alarms

Of 252 in the small outage, 234 have their deadline more than 12 s before the tower returns. No report can arrive in time, so the rule that
silence is an alarm forces them. In the other 18 the tower returns at most 6 s before the alarm, and 13 of those have under 2 s. Shortening
that would need a larger share for control messages, which was just shown to cost GO. In the full `tower-dark` the counts are 272 forced, 18 with under
2 s and 8 others, of 298.

## Where it stood with the long reserve

| Scenario | Before this round | Now | Ceiling |
|---|---|---|---|
| `faults`, unaffected, seeds 30001 to 30048, not used for any design | Not run; 98.1% on other seeds | 99.21%; 43 fleets at 99.9% or more | |
| The same, all decisions | | 87.5% | 97.7% |
| `faults`, unaffected, seeds 20001 to 20048, before the last two changes | | 97.88% | |
| `tower-dark`, seed 41 | 97.03% | 97.78% | 99.66% |
| `crashes`, seeds 1, 2 and 3; a234a0f has 72.3%, 70.1% and 70.6% | 64.2% for seed 1 | 73.0%, 70.6%, 71.1% | 96.4% |
| `mixed-faults`; a234a0f has 25.9% | 19.3% | 28.4% | 88.1% |
| `station-loss`, execution splits of seeds 41, 42 and 43 | 23, 22, 28 | 26, 27, 30 | |

The family misses its 99.5%. One or two fleets in 48 decide the mean, so it varies by more than a point between sets of seeds.

With 10 rounds in 4.6 s on the small fleet, 2% of pairs cut cost 0.2 points, and a dead relay 1.0 point of unaffected decisions.

Open problems:

- **Scattered groups with a tight deadline** set the family's mean, with or without faults. Their level has three hops and waits for frames on
  about 40 links of a relay, and a root adds a fourth hop. A cut pair, which most long routes have, adds one too.
- **A tower that loses 40% of its rate** slows every decision through it, and nothing refuses new ones in its place.
- **One busy relay makes the whole fleet refuse**, if every route passes it, although its own members' offers are most of its load.
- **A member behind a NAT** can be taken over only by a relay that it has recently sent to.
- **A member that cannot hear its relay after its own result has arrived** gets the group's results by asking the members itself.

## Third round: late decisions

Of 230 `faults` fleets (seeds 30001 to 30100 and 60001 to 60130), four lost over 10% of their unaffected decisions. In each, the relays'
own links were full while the towers had a third or more to spare, and the decisions mostly ended at 75% to 90% of their rounds. Figures are
GO among unaffected, from one run each. On seed 30045, nearly equal designs differ by up to 4 points.

| Change | Effect by itself |
|---|---|
| A request for forwarding is withdrawn once the link is back | A helper had kept forwarding after a cut or a false suspicion. Relays that ended a lost decision with a failover in place: 105 to 10 in seed 60006. No gain in GO: 97.88% to 97.82% on 8 bad fleets |
| Any late decision gets a [backup hub](backup-hub.md), at any level | 30045, 74.2% to 88.3%; 30005, 89.5% to 95.3%; 60017, 95.3% to 97.7%; 60006, 98.9% to 100%. Seeds 60001 to 60096, 99.37% to 99.43%. But all decisions of 60039 fell from 67.3% to 61.6%, and of 60014 from 87.4% to 85.7% |
| No spare capacity after a queue | All decisions of 60039, 61.6% to 68.8% |
| No hub for 2 s after the second level or a stall | With the previous row, all decisions of 60014 return to 87.5%, and 60039 has 67.3%. Without the stall rule, 86.1% and 69.2% |
| A helper passes on seals that it is handed, also to a relay that has the offer | That relay could have got the offer from another helper, without seals, and its members never voted. Seed 30074, with 4.6% of pairs cut: 99.67% to 100% |

A hub's level takes about 130 ms in seed 30045, against about 250 ms on the area route. The old limits kept it from just those decisions whose
area route was slower than planned. Its share of the spare capacity is now its gain in level time, times the rounds, over the remaining levels.
That replaces five constants. A tower has room for one or two hubs, so one starts if half of it fits: 84.1% to 85.9% in seed 30045.

| All changes together | Before | After |
|---|---|---|
| `faults`, seeds 80001 to 80096, not used for any design: unaffected | 99.73% | 99.82% |
| The same: all decisions; the ceiling is 97.3% | 90.16% | 90.37% |
| The same: execution splits; kB a decision | 437; 150 | 435; 150 |
| The first 48 of those seeds, which have no fleet below 97%: unaffected | 99.90% | 99.88% |
| 12 bad tuning fleets: unaffected; kB a decision | 92.0%; 309 | 94.3%; 336 |
| Storm on 400 stations at 16 s; at 14.5 s, mean of 3 seeds; in fades at 50 s | 99.94%; 98.54%; 99.15% | 99.94%; 98.54%; 99.55% |

These designs lost. Each was a switch of a few lines, and has no commit.

| Design | Result |
|---|---|
| Twice the budget for hubs; no budget | 30045, 85.2% to 91.7%, but the storm at 14.5 s 98.1% to 97.3%. With no budget 60045 falls from 80.3% to 63.2% |
| A lead of 3 levels and more copies for a hub | Storm at 14.5 s, 2 seeds: 98.2% against 98.6% |
| The relay of a random member starts the hub | 30045, 85.2% and 85.9% |
| No reaction to queueing delay | 30005, 89.5% to 92.3%; under `tower_rate`, 30011 99.2% to 88.8% and 60047 77.8% to 63.5% |
| A helper keeps its members when their relay returns | 30056, 98.0% to 98.8%; 30045, 88.3% to 84.4%; 7 fleets, 97.5% to 97.3% |
| A backlog of messages waits for a congested peer's interval | 4 fleets, 98.6% to 98.9%, measured together with the seals' fix. Too little to risk the offers of a surge |
| More or fewer relays for a tower | Two for one: 60045, 80.3% to 86.8%. The same rule gives 60047 73.7% for 77.8%, and half as many relays 87.1%. The best number depends on the groups, which the fleet file does not state |

Wrong guesses: that the forwarding left in place made those decisions late, and that false falls of the capacity estimate did.

Still open:

- **Full relays and towers.** Seed 60045 has 82%, and predicts 58%. Seed 60047 has 80%, and 94% without its `tower_rate` fault.
- **A relay that resumes after a pause** gets the backlog of all its peers at once. In seed 30056 its stretch is 16 for over 4 s.
- **A star or a wired route with a cut member** falls back to the area route, and gets no backup hub (seed 60026, 95%).
- **A plan made before the first long fades** starts late and catches up at a rate that it cannot reach (seed 60041, 97.6%).

## Tests

`testdata/*.txt` are transcripts of real nodes and transports, one for each rule. The random tests check every level that a member learns
against what all members have claimed, and that everything is freed. One of them found two faults that the simulations had not: results
were not gathered after the death of a route's only relay, and a false suspicion made a helper drop a member whose result was in. Widening
a scope on purpose fails 12 of 12 seeds.

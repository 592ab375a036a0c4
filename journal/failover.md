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
The rules are at the top of `internal/dissemination/failover.go`.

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

## Where it stands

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

Open problems:

- **Affected decisions are far below the ceiling.** The ceiling assumes levels of one hop from the start, and no `vote_by`. In `crashes`
  most of the gap to a234a0f is members that restart below the threshold (144 against 92). The likely cause is that levels now start late
  and are spread over the deadline; that was not measured alone.
- **Scattered groups at saturation collapse under faults.** With groups of 25 to 40 from the whole fleet and relays that already refuse
  over half of the load, GO among admitted decisions falls from 99.6% to 34%. A change of coverage, and each seen set in the settle period,
  goes to every relay of the route, so both grow with its square. A root for long routes would remove that.
- **A member behind a NAT** can be taken over only by a relay that it has recently sent to.
- **A member that cannot hear its relay after its own result has arrived** gets the group's results by asking the members itself.

## Tests

`testdata/*.txt` are transcripts of real nodes and transports, one for each rule. The random tests check every level that a member learns
against what all members have claimed, and that everything is freed. One of them found two faults that the simulations had not: results
were not gathered after the death of a route's only relay, and a false suspicion made a helper drop a member whose result was in. Widening
a scope on purpose fails 12 of 12 seeds.

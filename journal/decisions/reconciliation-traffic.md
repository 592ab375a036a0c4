# Traffic of reconciliation

The queue for each peer, its backoff and its budget have moved to [the RPC layer](rpc-layer.md).

## Problem

An uncertain member needed a report from each of the others. For 10 s it asked only the initiator, which asked everyone;
then all asked all. Gathering results after execution needs the same exchange for every decision with a missing member, so
its cost had to become linear in the group. All figures are simulated.

## Options

| Option | Verdict |
|---|---|
| An elected collector, with the next member taking over on silence | Not built. A dark member hears nobody, elects itself and asks everyone, and after a silent initiator about a third of the members are local minima |
| Gossip alone | Not built. It needs about log n rounds where the usual case needs two |
| Every message carries sets of members (GO, no GO, missed, switched, failed); the initiator first, then 3 members a round | Chosen |

The sets are facts about disks that stay true, so they merge by union and anyone can pass them on. Bytes per member with
headers, and the time until all know the group's outcome (`TestTrafficIsLinearInTheGroup`, 20% loss, 10 seeds):

| Case | Before, 10 members | Before, 40 | After, 10 | After, 40 |
|---|---|---|---|---|
| All at K-1 | 1,112 B, 2.4 s | 4,562 B, 4.3 s | 406 B, 3.4 s | 496 B, 5.7 s |
| One at K+1 | 980 B, 2.1 s | 3,673 B, 2.2 s | 399 B, 4.5 s | 646 B, 6.7 s |
| Split | 1,610 B, 0.8 s | 5,451 B, 0.8 s | 408 B, 3.2 s | 509 B, 4.6 s |
| Initiator dark for 30 s | 2,690 B, 67 s | 6,092 B, 98 s | 3,142 B, 63 s | 3,720 B, 90 s |
| Half dark for 30 s | 7,091 B, 77 s | 27,210 B, 131 s | 3,979 B, 35 s | 4,800 B, 37 s |

The price is time: a split reaches the last of 40 members after 4.6 s instead of 0.8 s, because members poll instead of
all broadcasting. The sets and the slower retries (factor 1.5 from 0.5 s, rounds doubling from 1.5 s) were measured only together.
With 300 decisions waiting behind an outage, a station sends 360 B/s while dark instead of 1,531, and resolves them in 10 s instead of 15.

In `gonogo sim` with 200 stations on 4 towers for 30 s, one seed, with the link layer of that day. Bytes are control messages plus 56 each, per admitted decision:

| Scenario | Before | After |
|---|---|---|
| storm at 25/s | 247 B | 145 B |
| overload at 90/s | 1,801 B | 291 B |
| tower-dark at 20/s | 3,810 B | 19,420 B |

The last row rose because results are now asked for: a quarter of that fleet goes dark, and 136 of 604 decisions are
`unconfirmed` until it returns. That is 14% of all bytes.

## One budget

On 40 real processes, 609 answers were still unresolved 80 s after the links healed. The reconciler paced itself to 8 kB/s, and the network
allowed a station 1.8 kB/s and a relay 6 kB/s and dropped the rest, although the relays were idle. A drop looks like a silent peer.

`TestIdleRelaysCarryRecoveryBacklog` simulates that fleet without loss. Nine stations lose their disks, and with them 1,794 records.
Times are in steps of 2 s, from one seed:

| Change | All restored after |
|---|---|
| None | 48 s |
| One budget: requests wait for the network's, and answers go first | 38 s |
| One budget, and a lookup is not widened while it is queued for a peer that answers | 32 s |
| One budget, and 40% more of a relay at a stretch of at most 0.25 | 10 s |
| All three (chosen) | 12 s |

The stretch already rises with a relay's utilization and its guaranteed reservations, and every full acknowledgement carries it, so the
wire format is unchanged. The second change shows no gain on idle relays; it is for busy ones, where the third does not apply. Requests keep a third of
the budget, because a station that everyone asks would otherwise never fetch what they ask about.

The first version let a relay spend its spare capacity toward any next hop, so idle relays could all send to a returning tower. The next hop must
now have reported spare capacity too. GO rates over seeds 1 to 4, with no violation; the differences are smaller than those between seeds:

| Scenario | Before | Any next hop | Chosen |
|---|---|---|---|
| `crashes` | 62.8% | 62.9% | 62.8% |
| 160 stations on 4 towers, the busiest dark for 30 s | 66.5% | 66.2% | 66.7% |

On the 40 real processes, one run of each seed, the answers unresolved after 80 s fell from 609, 20, 4 and 5 (seeds 2, 1, 6 and 9) to none.

Not built: a rate that each relay announces to its members. Their budgets are overbooked, so a relay still drops messages when most of its
cell reconciles at once.

`TestBacklogIsProbedThenPaced` expected silence 2 min after the returned station had finished. A member that this station never asks keeps its
backoff of up to 45 s, and can lose several probes in a row: of 40 seeds, 5 failed before this change and 3 after it, among them the test's own. It
now also waits for the other members, for at most 3 min from the return, and limits the returned station to 30 s instead of 5 min.

## Asking without end

A controller that never reports would make every member poll for ever, and an old controller would do so for every decision.
A member whose result is overdue therefore says so once, the others stop asking, and it announces a late result itself.
Only a member that does not answer at all is probed, once per peer and not per decision.

## False alarms

A relay that dies between GO and the results leaves the route incomplete. With one of 100 stations killed every 4 s, 31 of
298 decisions raised `unconfirmed` although all had switched. With direct requests from 4 s after the deadline, and restarted
members announcing their results, none did.

## What closes an alarm

An acknowledgement by an operator would be needed at up to 40 stations per decision. `unconfirmed` has a cause that ends,
and stays open until then; the other alarms are facts, and stay open for a day. An alarm first waited for its write. A member
that switched and then had a full disk stayed silent, so it now waits at most 0.5 s.

# A second link for each station

The copies on every path, the slow backup link and the moved traffic have [since been redesigned](../bugs/network/moved-traffic-breaks-guarantees.md).

## Problem

A storm takes out 5 to 27% of cell sites, for days, and every decision with one member under such a tower failed. In a simulated hurricane (400 stations, 300 ms fades, a tenth of
the towers dark, reboots) 53% of the decisions reached GO. Of the lost 47 points, 22 had a member that was down throughout or never up together with the others, and 14 were refusals.
No protocol wins the first part back with one link.

All figures are simulated, and from one seed unless they say otherwise.

## Where it belongs

A prototype of 165 lines put it below the sessions. It sent on the primary path and on that of the peer's newest datagram, and copied the same ciphertext onto the other
paths while an acknowledgement was overdue. The replay window drops duplicates, so levels and proof do not change. Its variants, on a dark tower among 240 stations:

| Variant | GO, % |
|---|---|
| One link | 66.7 |
| **Copies while an acknowledgement is overdue** | 99.8 |
| The same, 0.2 s later; 3 s later | 98.9; 89.7 |
| Other relays take the dark tower's members over | 93.2 |
| Always duplicate, which overflows the towers | 23.8 |
| Only 90% of the stations have a backup link | 91.7 |
| Every backup link has 256 kbit/s | 69.6 |

It took the hurricane to 73.9%, and to 87.5% with a second carrier's towers. Fades of 300 ms at a 30 s deadline went from 32 to 100%, and the wait in 5 s fades from 83 to 11 s.
It did nothing against crashes (`station-loss` 96.0 and 96.1%, and as many execution splits) or a collapsed tower rate (42.8 and 40.9%). Three ways to account for moved capacity gained at most 2 points.
Its `predicted_go` was 99.8% where 94.5 to 97.5% was observed, because the planner did not know who was down to one link.

On Linux, a socket that is bound to the backup address still sends through the primary interface. It needs `SO_BINDTODEVICE`, a default route, and a loose `rp_filter`.

Other levers from the same study, none of them built:

| Lever | Result | Why not |
|---|---|---|
| A rebooted member joins earlier decisions | 70.4 to 73.9% under steady faults | A rolled-back disk could vote twice |
| Further attempts inside the service | Nothing at a 30 s deadline, about 5 points at 120 s | Two attempts need twice the rounds: a wait of 21 s instead of 14 |
| A restarted member resumes its levels | The bound holds for two members | It breaks promise 4, and helps only restarts shorter than the slack |
| A hot standby, modelled as a 1 s restart | 80.8% | It needs replication and fencing |

## Paths

`Path` replaced the link's single address, round trip and liveness. A fleet without backup links has one path, and its history of `mixed-faults` was identical to that of the parent commit.

| Question | Choice | Why |
|---|---|---|
| Who teaches an address? | Only a probe with a fresh counter and a path number | Of two copies the faster one is delivered, so an ordinary frame cannot say which path it took |
| How does a sender learn which path works? | Acknowledgements list the paths that frames arrived on | The answer may return on another path. The section takes no byte while only the primary links are used |
| The reply path | Used only while the active path is silent | Otherwise a backup link that is faster than the primary one attracts all traffic, and it is often metered |
| Keepalive | Every 25 s, and every fourth is answered | It holds a 30 s NAT open within 10 MB a month |
| When is a path down? | After 0.5 s, or some fades | With 1 s, and more copies, a dark tower among 240 stations gave 97.1% GO instead of 99.4% |

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| An overdue acknowledgement is rare enough to copy on | At 20% independent loss 1.1% of the bytes used backup links | Under such loss, copies wait until the silence is unlikely: 0.25% |
| The simulator's timeouts hold on real hosts | On a busy machine, healthy stations sent 22% of their bytes on backup links | No copy before 80 ms of silence |
| The planner can come later | Plans assumed one link's fades, and refused: 84.1% in `fades` at 30 s. A dark tower gave 71.6% and a far-off prediction | Adverts list the links that are down, and the model samples two links for the others: 100% and 97.1%. A relay with a good backup link wins a tie |
| Measure the loss that the sessions see | Backup links hid the 5 s fades, so plans were too short whenever both links faded: 88.5% | Loss and silences are those of the primary path: 98.0% over six seeds |
| Any round trip describes the member's class | After an outage, the class had the delay of the backup links. Two of 500 extreme fleets had NO-GO without loss | Only the primary path counts, unless it has no sample |
| A duplicate needs no more than its counter | With a wired relay it lacked its stream, and reached the wrong link | It carries its stream |

The hurricane also showed a fault that has nothing to do with a second link. After a long outage, a restarted station had about 100 background requests outstanding, and its open records stayed
`recovering` for up to a minute behind them: 41 late results in one run. Making those requests urgent for 30 s left 6 and 10 in two other runs. There the other members had missed the proposal, and
fetched it behind their own backlog, so that fetch is now urgent too. One run in three still had 5, because [an outage used up those 30 s](../bugs/station/open-record-waits-after-an-outage.md). Asking untried members first made no clear difference, and was dropped.

## A slow backup link

Without a backup link a dark member is unreachable, and its decision waits for the tower. With a slow one the planner saw a reachable member that could not meet the deadline, and refused.
Such a request is now planned with the primary link, names the member as unreachable, and has every cutoff as late as possible. GO in percent, for 120 stations, 240 decisions and a 30 s deadline:

| Relays | Fault | No backup | 30% have a cellular one | All have 32 kbit/s and 300 ms | The same, with that plan |
|---|---|---|---|---|---|
| Wired | 300 ms fades | 97.5 | 99.6 | 93.3 | 99.2 |
| Wired | A tower is dark for 15 s | 87.1 | 87.9 | 50.8 | 83.8 |
| Field | 300 ms fades | 38.8 | 74.6 | 46.7 | 45.8 |
| Field | A tower is dark for 15 s | 78.8 | 80.0 | 55.4 | 60.4 |

What remains with wired relays is the decisions of the outage's first second. Their votes arrive over the backup links before the initiator has heard of it, so it fixes the cutoffs for the primary ones. A field
relay also overflows its own backup link, and then needs 4 to 8 s to find the outage. Both are a known issue.

## Moved traffic on a full tower

A dark tower's traffic moves to a neighbour that may have promised all its capacity. Two limits on the moved cell were built, and removed:

| Limit | A fleet with 63 ms queues in a 17-fold surge: decisions that broke promise 2 | Elsewhere |
|---|---|---|
| None. Both relays react to queueing delay | 44 to 68 on one seed, and 9 to 14 on three others | Six runs of a 40-station fleet at two loads had no violation |
| What the other relay's guarantees leave in the worst case, from a new field of its advert | 32 | Up to 12 points less GO in that fleet, on a tower that never overflowed |
| The same, from its measured use | 44 | No difference |
| The square of the capacity that the other relay reports as left | 47, and 10 to 13 | Not run |

The queue overflows in the second before any relay knows of the outage. Only capacity that is held back at all times would prevent that, and it would lower the GO rate of every busy day. So it
is a known issue, and the manual recommends a second carrier's towers.

## Results

Seeds 11 to 13, which were not tuned on. Where a scenario has no backup links of its own, 70% are cellular and 30% radio. No prediction was far off.

| Scenario | GO, % | Wait, s | Other |
|---|---|---|---|
| Regional storm, 20,000 stations, a second carrier (two seeds) | 96.2, 94.9 | 6.8 | No execution split. The ceilings are 96.2 and 95.1 |
| Hurricane, neighbouring towers (two seeds) | 91.2, 95.0 | 14.4, 15.7 | 5 late results on the first seed, at a restarted station |
| Hurricane, a second carrier (one seed) | 93.2 | 15.5 | |
| `tower-dark` (one seed) | 99.95 | 11.8 | |
| `fades` at 30 s, on 240 stations | 100, 99.9, 99.9 | 19 | 19% of the bytes on backup links |
| 5 s fades at 5% loss | 96.1, 99.7, 96.6 | 18.5, 14.2, 14.3 | The aim was 98% and 15 s |
| `storm` at 16 s, on 240 stations (two seeds) | 99.95, 100 | 10 | 0.26% of the bytes on backup links |
| A quiet day | 100 | | 7.7 MB a month on a backup link |

Of 315 fleets of `extreme-backup`, 10 broke promise 2 or had a late `busy`, and none broke another. Nine of them were run again without backup links, and four of those failed too.
The causes of the other five were not traced. In one of them, backup links lowered the GO rate from 84 to 66%.

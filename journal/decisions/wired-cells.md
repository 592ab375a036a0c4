# Wired relays own the cells

All figures are simulated. [wired-relay-process.md](wired-relay-process.md) has the process that runs the cells. This entry is about who relays for
whom, what follows the loss of a relay, and the idle traffic.

## Problem

Through field relays a level crosses six radio links, and took 275 ms in the storm. The relay's own link was the bottleneck, and carried 3.8 GB a month even on a quiet day.
Wired relays existed, but only as hubs for the later levels, beside the field relays.

## The prototypes

Two throwaway designs ran on 200 to 800 stations, with one seed and fixed cutoffs. In **hub**, wired relays carried the levels and field relays the rest. In **cell**, each tower had a wired node
as its only relay, and a second as its secondary. Each entry is the GO rate and the mean wait, with a skew of 2 s for both.

| Scenario | Field relays | Hub | Cell |
|---|---|---|---|
| Storm, 16 s | 99.9%, 10.5 s | 100%, 4.8 s | 100%, 4.3 s |
| Ten times the storm | 69.6%, 19.6 s | 56.6%, 13.0 s | 100%, 4.5 s |
| Crowded towers | 100%, 9.4 s | 72.1%, 4.6 s | 99.8%, 4.7 s |
| Towers at a quarter of their rate | 39% | 11% | 97% |
| Short fades | 100%, 15.1 s | 100%, 6.8 s | 98.8%, 6.3 s |
| Steady faults | 74.0%, 11.7 s | 77.0%, 5.9 s | 77.1%, 5.5 s |
| Every wired relay killed | | 54% | 33% |

Hubs lost wherever a tower was the bottleneck, since no node paced it. The cell prototype had no fallback, broke promise 2 on member links of 11 kbit/s, and refused a fleet whose
own links were faster than the wire. With one of two processes killed it had 98.9% GO, 85% if other cells' relays helped, and 78% without a standing session to the secondary.

## Who relays

| Option | Result |
|---|---|
| An anomaly for each replaced relay, as for field relays | Rejected. One process takes a hundred towers with it, and an advert holds 12 |
| The distributor rewrites the route | Rejected. A report speaks for the members that the route assigns, so two relays with different routes for one decision could attest a level for the wrong members |
| The secondary always measures the tower too | Rejected. Its probes are a second sender that nobody paces |
| **A placement is a view without the lost processes** | Chosen. A takeover is then a change of the fleet file, which every layer already handled, and one mechanism serves the secondary and the field relay |

A field relay keeps its tower only if it makes a level 25% shorter by the fleet file. A plain comparison of the two links would have given `crowded-towers` to its 3 ms fibre
stations, which cross the tower twice for each frame.

## Losing one wired relay

Neighbouring towers share a process, so most routes lose all their relays at once, and no helper has the offer. Each relay therefore hands the offer to its secondary as it starts.
The secondary relays are not in the encoded route: they have no members, so relays need not agree on them.

240 stations, 6 towers, 36 decisions a second for 12 s, and one of two wired relays killed at 7 s. Each row removes one thing, on two seeds.

| Variant | GO of admitted | Refused, of about 420 |
|---|---|---|
| As built | 100%, 100% | 3, 1 |
| The secondary gets the offer only on request | 94.0%, 94.6% | 1, 2 |
| No secondary in failover: other relays and the initiator help | 92.0%, 92.5% | 5, 2 |
| No standing session between members and the secondary | 100%, 100% | 6, 0 |
| Members and relays suspect a link only by their own timeouts | 100%, 100% | 3, 0 |

The first version let a node mark a link as suspected on the secondary's word, since a lossy link needs a second to show it. That gained nothing: not here, not without loss, and
in fades of 300 ms it had 98.5% and 97.4% against 98.5% and 99.8%. It was deleted (7ee1eebf has it). The standing session matters less than in the prototype, since the secondary already has the offer.
Behind NATs it saved 2 or 3 refusals here. It stays because an idle member behind a NAT cannot be invited without it.

An idle secondary had four bugs, all from treating it as a helper that is told nothing:

| Bug | Found by |
|---|---|
| It held all seals, passed them on, and so forced the offer on a relay that had refused it. That broke promise 2 | A sweep of `extreme` |
| It could not forward across a cut between two relays, since it got no levels | The first transcript of that case |
| Once released, it could not answer a relay that lacked a result | The random test, on 11 of 60 seeds |
| Two secondaries of one route had no channel, so their members' claims never met | Cuts between random pairs |

One random run in 350 with secondaries still loses a result, when a relay restarts and takes its members back while results are on their way. Recovery then delivers it.

## Losing all of them

The first run took over within 3 s, and then stayed below 60% GO for 30 s. The takeover was not the cause. Every station had lost its relay and still heard its neighbours, so
none counted as isolated. They began 10,000 handshakes, to initiators and for direct time checks, and the initiators became relays. The towers overflowed, and the new field relays
took that for lost capacity.

| Change, each on top of the last | Fleet | Result |
|---|---|---|
| None | 240 stations | 28% GO over the run; 188,000 datagrams overflowed the towers |
| Control messages fall back to the field relay. One new handshake a second. An initiator relays only what has 6 s to spare | 240 stations | 77%; none overflowed |
| The same | `wired-outage` | 86.5%, with losses to the end of the run |
| Members stop overbooking while their relay drops control messages | `wired-outage` | 96.5% of the requests from 20 s after the loss |
| They return to the full rate over 20 s, and a field relay that takes over sends no first probes | `wired-outage` | 100% of those, and every request from 4 s after the loss |

The members of the decisions that executed around the loss get their results without a relay, and so compare timers pair by pair. That backlog lasts a minute. Their relays dropped nine
messages in ten, after those had taken half of the relays' links. A wrong guess was that each new result restarted all time checks: fixing that saved a tenth of the calls, and was dropped.
Ending the overbooking for all fleets slowed the recovery of idle ones, so it applies only to a field relay that has replaced wired ones and has live decisions.

Decisions that wait for a distant `commit_at` go on through their initiator: 41 of 44 without NATs. Behind NATs it was 1 of 44, since members contacted the initiator only a second before
`commit_at`. Doing so at the takeover gave 31.

## Idle traffic

A member of `quiet-day` used 218 MB a month: in about equal parts keepalives to its relay, keepalives to the secondary, and heartbeats to each of two centres.
On 100 stations of that density, each row removes one thing:

| Variant | MB a month |
|---|---|
| As built | 42 |
| Each station sends its own heartbeats | 107 |
| No idle mode: keepalives every 8 s, answered ones to the secondary, and probes for the end of a low loss | 102 |
| Answered keepalives to the secondary | 49 |

The plan was to stretch each keepalive as far as a trial shows its NAT to allow. That was not built:

- A trial on the relay's path closes it for some seconds when it fails, and a NAT is no excuse for a NO-GO.
- A trial on the secondary's path is safe, but proves nothing for a NAT that keeps one mapping for all peers, which the relay's keepalives refresh.
- The keepalive is also how a centre learns of a dead station, so 100 s would delay that alarm to minutes.

Keepalives every 25 s are safe behind a 30 s NAT, and are most of what remains. They apply only below three decisions a minute on the tower. With 25 s everywhere, an idle member behind a NAT
noticed the loss of all wired relays too late for its next decision. A member of a live decision also keeps 8 s: with 25 s, `TestClockScripts` failed for a wired relay.

The probes for the end of a loss cost 4 bytes a second, and fed themselves: they met fades, which became anomalies, which were announced to every member.

A relay's list of live members repeats each one's last report at the centre. It leaves out a member that has undelivered reports, which would else count as caught up, and is sent only
while some member has been heard within 5 s, so a dark tower shows as soon as before.

## Results

Seeds 7101 to 7103, at 7ee1eebf or shortly after. No run had a violation.

| Scenario, with wired relays | GO rate | Also |
|---|---|---|
| `relay-loss` | 99.96%, 99.96%, 99.92% | Mean wait 4.8 to 4.9 s |
| `wired-outage`, from 20 s after the loss | 100%, 99.96%, 100% | 91.5%, 90.7% and 90.7% over the whole run |
| `tower-collapse` | 99.7%, 99.1%, 99.5% | Mean wait 7.4 to 7.7 s |
| `steady-faults` with a skew of 2 s, seed 7101 only | 75.4%, where the ceiling is 88.7% | 0.42% execution splits, against a target of 0.3% |
| `quiet-day`, seed 31 | | 38.8 MB a month for the mean member |

Cuts between 5% of all pairs are the case in which wired relays do worse. On 80 stations and seeds 1 to 4:

| Relays | GO rate |
|---|---|
| Field | 99.7% |
| One wired | 97.2% |
| Two wired | 92.9%, from 83.4% to 100% by seed |

The likely cause of the last row is that a member which is cut from both wired relays has no helper. The initiator as a second helper gave 96.7% against 91.8% at that time. It also lowered a reduced
`storm-area` from 83.4% to 82.1%, and its unaffected decisions from 100% to 98.6%, so it was removed (f8c6a8b1 has it).

## Not solved

The first three have since been [solved](../bugs/network/wired-relays-did-worse-than-field-relays.md).

- Nothing replaces a wired relay that is slow and still answers.
- With one wired relay, a member that is cut off from it has only the initiator as a helper, and an initiator waits 6 s before it relays for itself.
- With two, a member that is cut off from both has no helper.
- A partition that cuts a compact area off from the wired relays ends the decisions in progress inside it, which field relays would have finished.

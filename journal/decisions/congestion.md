# Congestion control and recovery from outages

This describes the design up to commit a234a0f. [admission.md](admission.md), [scheduler.md](scheduler.md),
[prediction.md](prediction.md) and [periods.md](periods.md) describe what replaced it.

All figures are simulated.

## Problem

Loss says nothing about congestion on these links. A relay's own link, its tower and a slow peer's link can
each be the limit, and the stations that share one cannot see each other's traffic.

## Options

| Option | Result |
|---|---|
| Each link backs off by queueing delay, up to 8 times, with an integrator | Storm 92% (400 stations). Links raced to the relay's downlink. After a surge the backoff took 14 s to decay. Added delay looked like a permanent queue |
| The relay compares its measured traffic with nominal capacity and advertises one floor; links keep the integrator | Storm 100%. With 300 ms added at two of ten towers for 10 s: 72.9% |
| The same, links only proportional, and the relay reacts when most of its links see a queue | Storm 100%; added delay 88.2%; two towers cut to 1.5 Mbit/s 94.5% |

The last one is in the tree. Most of what the last two cases lose is refusals while the fault lasts.

Two faults in the controller showed only in a dump of each relay's state:

- It climbed too slowly, because a saturated link cannot read more than 3% over target. The floor now has a
  lower limit that follows the load and the payload share.
- It wound up to 1,088 ms after an outage while the relay still sent at full rate. Queued streams kept the
  interval from when their value was set. The link now applies the floor when it sends.

## A dark tower returns

`ride-through` is the hard case: 45 s of decisions resume at once, and some have only 25 s left.

| Change | GO | Size |
|---|---|---|
| First version | 82.3% | 400 stations, 2 of 10 towers dark |
| Probe dark members instead of queueing offers for them; no routes around relays that look dead; standbys report an empty cover | 88.7% | the same |
| Relays resend offers in turns, and only over working links; probes every 0.6 s | 95.5% | the same |
| The same | 95.2% | Full size, with 880 refusals |
| A crowded relay holds back decisions with time to spare (c686ba7) | 95.2%, against 95.5% without | Removed |
| A backlog does not count as load; at most about one offer a frame; two relays a tower | 98.6% | |
| Settle margin 3 s instead of 4.3 s | 98.9% | |
| Finish earlier, to have fewer decisions in flight | 98.1% | Removed |
| Finish later | 98.8% and 98.7% | Removed |
| Decisions with time to spare do not speed up (9167202) | 98.8% | Removed |

The wrong guess, three times, was that levels with time to spare crowd out urgent ones. The backlog is mostly
offers: about 550 kB for each returning relay, which is 5 s of its whole link. While that drains, levels take
1.2 to 1.9 s. Smaller offers between relays, which now carry every member's seal, are the next thing to try.

## Failover

Considered: members that pick a second relay, forwarding of datagrams around a cut, and a backup star for
stalled decisions. Each covers only some of dead relay, relay-relay cut and member-relay cut. Adoption by
any relay that lacks a member covers all three, and keeps members passive. Planning around relays that look
dead was built and removed: a station on a dark tower sees every relay as dead, and its routes stayed bad
after the tower returned.

In 300 ms fades, suspecting after 1.2 s plus 4 fades caused 4,661 adoptions in a minute on 400 stations.
With 8 fades it was 619.

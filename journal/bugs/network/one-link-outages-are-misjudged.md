# Outages of one link were missed, or taken for fades

Found by an independent model's test of real stations in network namespaces, behind a router that cut, delayed and translated their datagrams.

| Case | Seen | Cause | Fix |
|---|---|---|---|
| A primary link sends but receives nothing | It stayed `up` for the 60 s of the test, with no alarm | The peer's acknowledgements confirmed it through the backup link | The active path must also be heard |
| The primary interface is down, and the backup link's NAT translates any source | The same, and 31% of the backup's bytes counted as primary | The host routed the primary socket's datagrams through the backup interface, and the answers came to the backup socket | The same. The probes still count as primary, which was 6% |
| A tower of wired relays has several outages in a few minutes | In a fleet of two towers, plans grew from 3.4 s to between 36 s and over 3 minutes, and requests with 10 s were `infeasible` while every member was reachable | Silence counts as an outage if a relay hears nobody, but a cell node goes on hearing the wired nodes | A cell node counts only its members for that |

The last case, simulated with five seeds of 8 stations without backup links: 158 to 183 refusals became 0, and GO rose from 49 to 56% to 66 to 72%. With 80 stations on four towers nothing had been refused.
Reduced runs of long fades, wired and backed up, changed by at most 0.3 points of GO and 4% of the wait, on two seeds.

**Wrong guess.** The refusals first seemed to follow the recreation of an interface. That alone changed no plan; it takes three separate outages.

**Tests.** `TestPrimaryLinkThatOnlySendsIsDown`, `TestRepeatedOutagesOfAWiredTowerAreNoFades`.

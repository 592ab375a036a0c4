# A distant field relay behind a NAT never got an offer

Found by an independent model's test of 5ae720cf, with 20 towers on 32 kbit/s links. A group that spanned the fleet was first `busy`, and then always NO-GO.

**Cause.** A field relay keeps paths open only to as many of the nearest relays as 3% of its link allows. Its NAT dropped the frames of any other. That relation is not symmetric either: in a simulated
fleet with NATs everywhere, a relay in a corner was among the nearest of no other, and had no path at all.

**Fix.** A relay that needs such a path asks the other end to make contact (`overlay/network/contact.go`). The request goes through a centre, or else along open paths, each hop nearer to the target. The distributor
sends it with its offer, since the caller leaves no time for a timeout. Any other relay sends it once the link is suspected. Relays also keep paths open to their neighbours in the relative neighbourhood graph, which is symmetric and connected.

**First attempt.** The target only probed the requester. With an old session that repeated the offer too late, since a probe acknowledges nothing. The target now sends a request, whose reply it acknowledges.

**Not built.** Keepalives to all relays: with 125 towers, about 300 bytes a second at each.

**Cost.** Simulated, corner to corner of 40 towers on 32 kbit/s: the answer takes 0.6 to 0.9 s with a centre, and 1.2 to 1.3 s across six hops without one, of a timeout of 1.5 s. Without a centre a longer route can thus be `busy` once,
and a request stops at a relay that has no open path to a nearer one. Nodes that run 0.5.0 decline the request.

**Tests.** `TestDistantFieldRelaysBehindNATsDecide`, and for what remains `TestKnownIssueFirstRequestAcrossManyNATsWithoutACentreIsBusy`. Among 60 scattered towers, 2 of 90 first requests were `busy`.

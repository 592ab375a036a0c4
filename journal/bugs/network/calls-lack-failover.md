# Retries, cancellations and reports failed where decisions worked

Found by an independent model's test of 5ae720cf, in three set-ups: a tower cut from its primary wired relay, a drained field relay among stations behind NATs, and a wired relay that had yet to reload
after a tower's cell nodes were renamed. New decisions reached GO, and each retry was `unavailable` after 4.5 s.

**Cause.** Control messages had routing rules of their own. A message went to the destination's primary relay whenever the sender reached that relay, which had no further hop. A field cell's secondary relay was
neither a hop nor allowed to forward. A relay forwarded only toward its own cell, and a renamed cell node has none. The only way around was a direct copy after 10 s or 60 s, which a NAT drops.

**Fix.** One list of a node's relays, in the order of rank that decisions use, serves the source, each relay and a centre (`overlay/network/hops.go`). A relay that suspects the destination passes the message to the next rank.
Any relay forwards for any destination, and a hop count in three unused bits of the envelope replaces the rule about its own cell.

**First attempt.** `TestAlarmIsPromptBetweenFleetFiles` then failed: a station with the previous fleet file now accepted a request from the new relay, and answered through the removed one.
So a station answers through the relay that has delivered the peer's last message.

**Dead stations.** Most suspected destinations are down, so a detour must be cheap. It waits on no link and adds no probe to a link with a keepalive. Through a field relay it gets 5% of that relay's link.

**Not built.** Trying the destination before its field cell's secondary relay would suit 0.5.0 better. Behind a NAT it costs a suspicion at each of two hops, for the request and for the reply, which exceeds a round's 4.5 s.

**Cost.** A secondary field relay that runs 0.5.0 drops what it is asked to forward, and a station that runs 0.5.0 drops what such a relay delivers. While a field relay is down during the upgrade, calls
therefore need the direct copies, which now start after 1 s if a relay has been replaced.

**Test.** `TestCallsReportsAndRevisionsWorkWheneverDecisionsDo`.

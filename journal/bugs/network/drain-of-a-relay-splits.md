# The drain of a relay stopped decisions, and split some

Found by independent models' tests of 5ae720cf. With 120 ms links and no loss, the drain of a field relay that was a member of nothing ended decisions in NO-GO, and one switched at one member only.
While two towers or a whole fleet drained, most running decisions were NO-GO. Two drains in a row behind NATs lost 3 of 10 scheduled decisions.

**Cause.** A draining relay declared at once that it served nobody, and exited 3 s later, whether or not a helper had its members. A helper needs a handshake with each member, and first a timeout if it holds
the session of an earlier process. Behind a NAT, or if it drains too, it never takes over. The exit was then a crash.

**Fix.** `overlay/dissemination/handover.go`. The relay keeps its coverage, and requests the members that it serves, which no other state does, so the wire format is unchanged. A helper invites a member once that has answered a probe.
The relay exits when each member is served by a relay that does not itself ask for a handover, or the decision has ended. A cell node hands over only to another cell node: a field station was too slow for levels that had been planned for a wired relay.

Under a steady load some decision always depends on the relay. So the drain has a second stage, which begins once nothing else keeps the station up. In it the relay merges no level of a decision of which it has merged none so far. A first version ignored only its own members' claims, and a root then still forwarded the others'.
Such a decision needs a helper, as it would a moment later, and the exit cannot interrupt its levels.

A tower's only cell node resigns when it drains, so that new decisions are planned for the field relays. Otherwise those of the second stage and of the 4 s after the exit failed.

**Not built.** Keeping the empty coverage, and reporting whole seen sets meanwhile, reuses more of the failover. But a helper then cannot tell a drain from a cut, and declares a member before it has answered.

**Cost.** A drain lasts until the end of each decision that no other relay can take: an hour at most. That applies to the only wired relay, to field relays behind NATs, and to helpers that run 0.5.0, which ignore the request. An idle wired relay takes 3 s to drain.

**Tests.** `TestDrainOfRelaysStopsNoRunningDecision`, `TestDrainOfARelayUnderLoadEndsAndCostsNoDecision`, `TestDrainOfTheOnlyWiredRelayCostsNoDecision`, and the transcripts `closed_root.txt` and `drained_relay.txt`, which replaces one that expected the empty coverage.

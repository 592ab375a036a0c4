# Plans named wired relays that a member had lost

Found by an independent model's test of 5ae720cf, in four set-ups with no loss on the links that were left. Each answer predicted GO.

| Cut | Symptom | Cause |
|---|---|---|
| One station from both wired relays | 25 to 45% of the decisions that others opened with it were NO-GO | The plan was for the wired route. The levels took the field relay's detour, and ran out of time |
| The same behind NATs | Every decision that it opened was NO-GO | Its field relay had never sent to it. And it would have planned field relays for the other members too, whose NATs admit only wired ones |
| One tower from both | Every decision that another tower opened with it was NO-GO | Lost relays are recorded for each process, and the other towers had lost none |
| One of three wired relays from the other two, behind NATs | Its towers' decisions with some others were NO-GO | Its members adopted its list of lost relays, and named field relays that had never sent to it |

**Fix.** To a wired relay such a station looks dead, so the evidence has to come from a field relay that hears it. That one now contacts each member that the wired relay reports as unreachable, and names in its advert
those that have lost their wired relays. The wired relay publishes them as anomalies. An initiator assigns such a station to its field relay, and leaves the other members with their wired ones. For a whole tower it plans
field relays throughout. Control messages follow the same anomalies.

For the fourth row, a station that both its wired relays serve follows the one that has lost fewer.

**A second check** by an independent model found two gaps. With the field relay dead too, the station followed its secondary relay over a link without adverts, so that never learned of it
(`TestStationWithoutWiredRelaysAndFieldRelayDecides`). And a tower that had lost the centres with its wired relays sent no report and got no cancellation. Its field relay now passes a message that it cannot deliver to a centre
to the nearest other relay, and the centre answers that way (`TestCentreReachesATowerThatOnlyOtherTowersReach`).

**Not built.** Routing through the field relay whenever the primary reports a member as unreachable. A member that has lost only its primary does not contact its field relay, and a dark tower that returns is better off on its wired route.

**What remains.** A tower that has lost both wired relays cannot decide with another if a NAT separates their field relays, since neither has sent to the other. Behind NATs, a field relay that has lost both cannot open decisions
with other towers, nor can a member that follows it (`TestKnownIssueFieldRelayBehindANATLosesBothWiredRelays`). Nor does the last rule help if the wired relays split into equal halves.

**Cost.** A dead station gets a handshake from its field relay in each keepalive interval.

**Tests.** `TestStationThatHasLostBothWiredRelaysDecides`, `TestOtherTowersDecideWithATowerThatHasLostBothWiredRelays`, and two cases of `TestCallsReportsAndRevisionsWorkWheneverDecisionsDo`.

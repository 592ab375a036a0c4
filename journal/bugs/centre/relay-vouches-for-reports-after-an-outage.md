# After a tower's outage, its relay's list made old reports current

**Found by.** An independent model's test on real processes, before the release.

**Symptom.** Two stations were cut off from their wired relay and the centre for 95 s, and switched meanwhile. For up to 9 s after the outage, the centre's list lacked the switch and was not marked `incomplete`.

**Cause.** A relay lists a member as soon as it hears it, and can learn of its backlog later. The centre took the list for proof that nothing had changed since the last report, however long the gap before it.

**Fix.** A list extends a station's coverage only while that is at most 25 s old. Otherwise the centre asks for heartbeats, and only a report ends the gap.

**Cost.** After a longer outage or pause of a centre, the members of wired relays send one heartbeat more, as after its restart. After a pause of 95 s a state point was valid again in 16 to 20 s, and before in 5 to 11 s.

**Open.** Before the fix 8 of 10 runs had such a list, for 0.2 to 9 s. After it 3 of 8 did, for 0.02 to 0.85 s. The probable cause is an old report that waited in the station's link to its relay. A report does not carry its age,
so a fix needs a new field.

**Tests.** `TestRelayListAfterAnOutageProvesNothingAboutItsChanges`, `TestKnownIssueReportThatTheNetworkHasHeldCountsAsNew`.

# What a centre may lack

**Problem.** An independent model's test of 5ae720cf found valid SCADA points and successful exports over missing reports. Each answer had its own list of
reasons for doubt, and was good by default. A report showed a backlog only after a start or an outage, so a queue of 112 s counted as caught up.

**Signal.** A report carries the age of the oldest change that is neither in it nor acknowledged. It is an appended field of the extension, which 0.5.0 skips,
and is absent under 3 s. The centre keeps, for each station, the time before which it has every change. `findCoverage` in `centre/coverage.go` returns that with the refill and the
contact, and the three judgements rest on it.

| Option | Verdict |
|---|---|
| Set `IsBehind` for a long queue | It also raises the sending rate, and gives no age |
| Send the wall time of the oldest change | Needs agreeing clocks. An age ignores only the report's own transit, which its timeout bounds |
| Count the entries of the report itself | A bulk entry waits up to 15 s for a heartbeat, so an idle station would look 30 s behind |

**State points** need one current member, since every GO has all members. Requiring all would invalidate the NO-GO that a dead member causes. The other members' entries have no
spec, so a decision of those stations that is 25 s old and still lacks it is a gap too. With `members: any`, a part of the group can switch, so "nothing has switched" needs all but one.

**Exports** fail for one station that is in contact and behind, or for two silent ones. This replaces the rule in [incomplete exports](../bugs/centre/incomplete-exports.md), which ignored silent stations.

| Option | Verdict |
|---|---|
| Ignore silent stations | Two of them can switch unseen, and a rollback in place then cannot be detected |
| Fail for one silent station | It can hide only a decision that no other member saw, which is NO-GO. One dead station would fail every export |
| **Fail for two** | Chosen. The rows are still written, and the message gives the `--until` that succeeds. A fleet with two dead stations has no successful export of that time until one returns or is removed |

Stations that have never reported do not count, unless the centre refills. An independent model's test showed on real processes that two of them can switch behind a firewall, and be missing from a
successful export. The centre then has the same messages as if they were not installed yet, and no `--until` could be given. That stays open
(`TestKnownIssueExportLacksTheDecisionsOfStationsThatHaveNeverReported`).

**Alarm points** that are off stay valid beside silent stations. Otherwise they would never be valid in a large fleet, and `silent` has its own point.

**Overdue decisions.** The centre's timer waits while a member has reported since the execution, in the last 15 s, with a backlog that reaches back to the decision. That member
would send an alarm first. If the whole group then goes dark, the alarm comes 15 s after its last report. The centre asks nothing meanwhile, since each question moved an entry into the alarms' queue.

**Measured** in the simulator, with one seed each: 2,000 stations, 300 decisions a second for 120 s, 20% loss, no fault. Every 5 s, a patched build took the age of each station's coverage at one centre.

| Relays | Median | Highest | Most stations over 25 s | Over 60 s |
|---|---|---|---|---|
| Four wired, during the load | 1 to 3 s | 35 s | 9 | 0 |
| Four wired, in the 35 s after it | 4 to 8 s | 48 s | 53 | 0 |
| Field, during the load | 1 to 3 s | 34 s | 5 | 0 |
| Field, in the 50 s after it | 3 to 8 s | 49 s | 76 | 0 |

So no export would have failed for a backlog. Whether each group had a current member was not measured. After the load, a point whose controllers have `members: any` can be invalid for some seconds.

# The page undercounted the equipment in doubt, and showed an all-clear over open incidents

**Found by.** An independent model's test of 5ae720cf, in a browser, with 36 stations and 4 towers.

| Symptom | Cause | Fix |
|---|---|---|
| Two dark towers with 11 and 16 decisions in doubt showed 6 and 9, and none after an acknowledgement | The count was that of the open alarms which this tower alone explains | `groupByTower` lists an open or acknowledged alarm under every tower at which it has a position in doubt. Whether it also gets a row of its own is a separate question. If the centre has cut its list short, the row says "At least" |
| 11 acknowledged incidents, one partly switched, gave "0 open alarms" and a clean title | Both counted only open alarms | Both also show the centre's `unresolved_count` |
| "0 open alarms" and "None." at a centre that had not heard from its stations | The API did not say so | With `incomplete`, the page shows neither, and gives the reason |
| 44 in the header, and "Showing 41 of 62" over 8 rows | The header counted a tower with its stations as one, and the list did not. "Showing" included collapsed rows | One function gives the total and its parts. "Showing" counts rows |
| Acknowledging a `conflicting_resolution` promised that it "stays listed" | The text ignored the resolution | It says that the alarm leaves the list |
| An alarm that followed a resolution could not be resolved | The centre had refused that | The dialog asks again for each member that such an alarm names, and keeps the other entries |
| Votes that had been cast showed as "missing" for 4 s | A relay reports a part of the votes only after that time | For the first 5 s the page names nobody. Later it says "not received yet" |
| `fleet up` offered votes at a restarted member, and again after a vote | It offered them for all of `missing_votes` | It leaves out members that have restarted since the proposal, and those at which the page has voted |

**Measured.** On real processes, with 22 decisions of which 11 had a member on one dark tower and 17 on the other: the old page showed 5 and 11, and
nothing after the acknowledgements. The new one showed 11 and 17 both times.

**Not done.** The centre could ask every member for its vote. That would put a call per member and poll on the links that carry the levels, to gain 4 s on a display.

**Tests.** `internal/centre/page_incidents_test.go`. `internal/testbed/live/page_outage_test.go` runs real processes, and also checks through the page
the last contact behind a wired relay, the alarms after both wired relays die, and the search for a tower's alarm. It mostly waits, for about 65 s.
5ae720cf fails the last two. It passes the first, since a late last contact needs the long keepalives that follow minutes without traffic. `TestIdleFleetShowsTheTrueLastContactAndNoTowerSilentWithoutItsRelays` has those, on the virtual clock.

# Five states of links that were untrue

Found by an independent model's test of 5ae720cf, on real processes in network namespaces.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| For 25 s after a backup modem reconnected with a new address, a failure of the primary link gave NO-GO | The daemon bound a new socket and told the transport nothing, so the relay learned the address from the next keepalive | Each new socket makes a path probe due on every link that keeps the backup open. A new IPv4 address on the same interface also makes a new socket | `TestPeerLearnsANewBackupAddressAtOnce` |
| A tower's only station showed both links as `unknown`, and raised no `link_down` | Only links between a relay and its members tested the uplinks, and such a station is a relay without members | Its links to the two nearest relays test them | `TestOnlyStationOfATowerTestsItsLinks` |
| A backup link that could only receive raised `link_down` after 215 s | The station's request was due 25 s after its last datagram, and each answer to the relay's probes postponed it | It is due 100 s after the last request. That was 125 s even on a healthy link, against the manual's 100 s | `TestIdleBackupLinkThatOnlyReceivesIsDownInTime` |
| `gonogo status` showed a stopped wired relay as reachable, beside its unreachable cell node | The link to the process has no keepalive, and kept its last state | It counts as unreachable if one of its cell nodes has stopped answering since it was last heard | `TestStatusShowsAStoppedWiredRelayAsUnreachable` |
| Stations with link-local addresses never reached each other on hosts with two interfaces | The sender left `sin6_scope_id` at 0 | It takes the zone of the station's own address. Refusing such addresses would have stopped fleets with one interface, which work | `TestZoneOfTheOwnAddressSelectsTheInterface` |

**What remains.** A carrier's NAT can change the address with no sign at the station. The next keepalive, within 25 s, still repairs that.

**Failed attempt.** Counting the 100 s from the last confirmation added a keepalive just before each request: 7.9 MB a month, above the limit of 7 in `TestIdleBackupLinkIsTestedCheaply`.

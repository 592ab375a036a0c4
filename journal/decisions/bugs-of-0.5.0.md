# The state of each bug of 0.5.0

The bugs come from three sources: the 27 known issues of 5ae720cf, independent models' tests of it on real processes, and an audit of its journal and manual.
Most bugs that were found later, and leads that nobody had reproduced, have only their entries under [bugs](../bugs) and in the [untraced leads](../untraced-leads.md).

| State | Meaning |
|---|---|
| Fixed | The case no longer occurs. Its entry under [bugs](../bugs) names the tests |
| Impossible | Two runs that no node can tell apart need different answers. "Unchecked" means that no second model has reviewed an argument which is new since 0.5.0 |
| Not reproduced | The attempt did not show it, which proves no absence |
| Open | It reproduces. Its expected-to-fail test has the given name after `TestKnownIssue` |
| Not yet attempted | Nobody has worked on it since 0.5.0, and it has no test |

| Area | Bug | State | Test, argument or attempt |
|---|---|---|---|
| Equipment | A failed meter reads as a dead line | Fixed | |
| | An old interrogation passes the last check | Fixed, but for two cases | Open: `RepeatedBurstsOfEventsPassAnOldResponse`, `IrregularOldResponsesPassAfterARestart` |
| | A signed -1 is unreadable. A float fails its own bound | Fixed | |
| | `switched` with no command after a late trip, or after a held command while the controller was down (known issue) | Fixed | |
| | A held command reverses the next action. A crew's operation becomes a result. SIGTERM in travel raises `unconfirmed` | Fixed | |
| | A partial switch through `require_before`, brief packet loss, a late select, a slow confirmation or a serial outstation | Fixed | |
| | Of 1,000 simultaneous actions, most lose their command | Fixed | Those above 256 get a no |
| | A device in position clears or bars its command's record | Fixed | |
| | A controller that is restarted just after GO misses its command | Fixed | For SIGTERM. A crash still needs a standby |
| | A pulse stays set until the station recovers its decision (known issue), or for good | Fixed | |
| | An output with no pulse stays set after the loss of all records | Open | `CommandWithoutAPulseIsNotWithdrawnAfterALossOfAllRecords` |
| | A yes is followed by a slow first write, a unit that has just died, or busy refusals | Impossible | [First two](undetectable-faults.md#controllers); [third](equipment-evidence.md#what-no-controller-can-tell) |
| | Orders 0.45 s apart did not complete at a host load near 110 | Not yet attempted | |
| | A frozen or mislabelled Modbus response is believed. A persistent IEC 104 output is never withdrawn | Impossible | [Argument](equipment-evidence.md#what-no-controller-can-tell) |
| | A hung program that follows a file of events counts as alive | Fixed | |
| | False `unconfirmed` in a dense stream of orders | Open | `LateResponsesInARowInADenseStreamRaiseUnconfirmed`. Down from 15 to 3 of 1,500, simulated |
| | Slow writes that fit the plan raise `unconfirmed` (found later, and also in 0.5.0) | Open | `SlowWritesThatFitThePlanRaiseUnconfirmed` |
| | False `unconfirmed` when a fleet drains during a cut | Not yet attempted | |
| | The example controller of 0.2.0 frees a running decision's interlock | Not yet attempted | It concerns only that release |
| Actions | A repeat that omits its initiator is another action at another member | Fixed | |
| | A delayed retry overrides a later cancellation. A delayed send switches after a refusal, or a repeat after a denial | Fixed | |
| | `cancel` succeeds without a quorum, or after a failed execution | Fixed | |
| | A large group cannot retry after three cancellations. Repeats on `busy` end a key, or 400 attempts an action | Fixed | About 400 attempts that have `failed` still do, with no test |
| | No retry after 16 cancellations | Open | `ActionCannotBeRetriedAfter16Cancellations` |
| | No retry once removed stations leave no quorum, or until a dead initiator's `vote_by` | Not yet attempted | |
| | A retry that only a lost disk held ends its action (known issue) | Fixed | |
| | One disk loss in a pair allows a second switch. A refusal is false after a disk loss or a rename | Fixed | A guarantee still lapses once all its holders have lost their disks or passed the retention. The fix has an open bug: `RefusalTimesOutIfEveryMemberWasAddedToARunningFleet` |
| | A refusal is false if every named member has been removed and no centre has a report | Not yet attempted | |
| | A retry switches again after a disk loss with slow clocks | Fixed, but for one case | Open: `LostSwitchIsRetriedWhileSlowClocksMakeTheFleetLookNew` |
| | One key with two disjoint groups switches twice | Impossible | [Argument](../bugs/actions/two-groups-look-like-success.md). A centre now raises an alarm |
| | `switched` follows `failed` once a retry has reached its threshold | Impossible | [Argument](saved-refusals.md#limits-that-no-design-removes) |
| | A cancellation that a release before 0.4.0 never stored is overridden | Impossible | [Argument](saved-refusals.md#limits-that-no-design-removes). Refusing automatic retries of all such records is possible, and not built |
| | Two actions switched after exit code 3 in a fleet mixed with 74edac2. A lost round of denial might miss an added member | Not yet attempted | |
| | `cancel` is `too_late` before `commit_at` at a restarted member | Fixed, but for one case | Open: `CancellationIsTooLateBeforeCommitAtOnceEveryMemberHasRestarted` |
| | `cancel` failed once with "the proposal has not arrived", and twice in an overload | Not yet attempted | |
| | A request with other terms is a repeat while the initiator is silent | Open | `RequestWithOtherTermsIsARepeatWhileTheInitiatorIsSilent` |
| | A centre matches a key by a digest of 47 bits | Not yet attempted | |
| | A centre with a new disk fills in no group while two stations are dead (known issue) | Open | `NewDiskFillsInNoGroupWhileTwoStationsAreDead`. [Impossible](saved-refusals.md#limits-that-no-design-removes) only with one centre |
| SCADA | A repeat overrides a cancellation, also a late one, or recloses a slow device. An execute switches after its master has gone | Fixed, but for one case | Open: `CommandOverridesACancellationThatNoMemberNames` |
| | An order after its reverse or an old cancellation is refused. A termination is late | Fixed | |
| | A repeat over 30 s after a trip, a reverse or a cancellation is a new order | Impossible | A command [has no ID](scada.md#what-makes-a-repeat), so the centre gets the same bytes for a repeat and for a new order. Unchecked, and a latch was not tried |
| | A state point is valid and wrong: over an incident, after a smaller retry, with a full disk, or in an overload (known issue) | Fixed | |
| | A state point stays invalid after a command that opened nothing | Fixed | |
| | An observing master locks out the operating one. A lack of descriptors ends the centre | Fixed | |
| | `scada.yaml` drops keys after `---`, takes a risk of 0 for the default, loads slowly, and passes a check that it should fail | Fixed | |
| | The plain protocols have no authentication | Not yet attempted | It is those protocols' design, and a master operates only with `can_operate` |
| Page | Retry changes the terms. No warning of a cancelled, switched or concurrent order. A typed group is replaced or wiped | Fixed | During a refill, an order without the group's first and last member [can be missed](../bugs/centre/page-search-ignores-incomplete-list.md) |
| | Fields count characters. A lost race blocks a text. The prediction, reversed text, "Test", the filter and early votes mislead | Fixed | |
| | Decisions in doubt and acknowledged incidents are undercounted. The totals differ | Fixed | |
| | A false last contact, a false `tower_silent`, a tower's alarm that is not found, a false "stays listed", and refused vote buttons | Fixed | |
| Reports | An export at a centre lacks decisions: in an overload, in a backlog, after an unmounted disk, with two silent stations, or after a rollback (known issue) | Fixed, but for one case | Open, also for state points: `ReportThatTheNetworkHasHeldCountsAsNew` |
| | It lacks those of the last minute, of one silent station, or of stations that have never reported | Open | `ExportAtACentreLacksTheLastMinute`, `ExportLacksTheUnproposedDecisionOfOneSilentStation`, `ExportLacksTheDecisionsOfStationsThatHaveNeverReported` |
| | A station's export lacks the decision of a silent holder | Impossible | [Argument](undetectable-faults.md#disks) |
| | It lacks that of a holder beyond the 80 nearest nodes | Open | `ExportInANewFleetMissesADistantHolder` |
| | `get` at a centre is stale, or `recovering` beside another reader or after a cancellation (known issue) | Fixed | |
| | Retention, a centre's restart or a member's removal ends an alarm. A stream, `alarms --json` and a metric omit one. A large catalogue is refused | Fixed | |
| | A backlog raises `unconfirmed`. A test decision raises `uncertain`. An uncertain NO-GO has no alarm at a centre | Fixed | |
| | Load raises `silent` for running stations | Not reproduced | Two runs of 80 s on real processes, on 64 and 128 kbit/s, after the fix of the backlog |
| | `time_unverified` after a resolution cannot be closed (known issue). A conflicting result is lost with every member's disk | Fixed | |
| | A disk fault or a crash loses the counter of a critical alert | Open | `FaultCountOfADiskFaultIsLostAtARestart` |
| | `held_up_by` names healthy members after a short outage of the initiator (known issue) | Fixed, but for one case | Open: `ShortCutOfAMajorityNamesTheOtherMembers` |
| | A centre that was down leaves `held_up_by` empty | Open | `CentreThatWasCutOffNamesNoMember` |
| | An upgrade rewrites a stored `reason` | Not yet attempted | |
| | A later drain or crash becomes a NO-GO's cause | Fixed for a drain | Open: `LaterCrashBecomesTheCauseOfANoGo` |
| | A centre's disk loss takes an undelivered resolution, past alarms and acknowledgements | Open | `UndeliveredResolutionIsLostWithTheOnlyCentresDisk`. A second centre now keeps a copy, but see `RestartLosesTheCopyOfAResolution` |
| Disks | A copy of `log/` is undetected without birth times (known issue) | Fixed | |
| | An overwrite without truncation is undetected after a power loss | Open | `OverwriteWithoutTruncationAfterAPowerLossIsUndetected` |
| | A block-level rollback changes an outcome or repeats `execute` | Impossible | [Argument](undetectable-faults.md#disks) |
| | A restored station shows `yes` after its cancellation (known issue). The decisions of a dropped block are never fetched (known issue) | Fixed | The first needs a member that knows the veto's author |
| | A decision that no other member saw becomes `unknown`. So does one whose lookup waits in a queue | Fixed | |
| | `abstained` becomes `no_go` after a disk loss | Fixed with a centre | Open: `AbstentionBecomesNoGoAfterADiskLossWithoutACentre` |
| | A recovered decision has another `execute_at`, and an ID for a removed member | Open | `RecoveredGoLosesItsSkew`, `RecoveredDecisionLacksTheNameOfARemovedMember` |
| | It lacks the reports from or to a removed station | Not yet attempted | |
| | A lost log leaves a day's exports incomplete. Three failed reads drop a sound block | Open | `SpanOfALostLogStaysIncompleteAfterItsDecisionsReturn`, `ThreeFailedReadsOfASoundTableCountAsDamage` |
| | A data directory that is moved during a start is created again | Open | `DirectoryThatIsMovedDuringAStartIsCreatedAgain` |
| | `pending` past the deadline after a reboot, `recovering` while no node answers, and a split that a lost disk hides | Impossible | [Arguments](undetectable-faults.md#disks). A centre now passes on what it knows |
| | `pending` past the deadline after a pause. `recovering` with differing fleet files, and once for 3.4 s | Not yet attempted | |
| Clocks | A wrong clock executes early just after a wired relay's pause (known issue) | Fixed | |
| | A jump of a clock, or a pause of most towers, mistimes a switch with no alarm | Fixed for the alarm | The right time is [impossible](undetectable-faults.md#clocks) |
| | A late switch with no alarm after pauses in turn, a lost disk, a short pause or a tower's reboot | Impossible | [Arguments](undetectable-faults.md#clocks) |
| | A member that is paused and cut off, paused just before it executes, or stalled through its window, switches late or not at all | Impossible | [Arguments](undetectable-faults.md#clocks) |
| | False time alarms after a pause or a reboot | Impossible | [Arguments](undetectable-faults.md#clocks). One in 8 simulated seeds of a paused tower still has one |
| | One execution split had no alarm within 15 s among 20,000 stations. Results come late on a stalled host | Not yet attempted | |
| | A stale sample gave `clock_offset` for 20 s | Not yet attempted | Three attempts before 0.5.0 failed |
| | A step of every clock gives NO-GO | Open | `StepOfEveryClockGivesNoGoWithoutLoss` |
| Network | A centre's calls overflow a field relay. Handshakes with a dark tower fill a link | Fixed | The second only below 5% loss |
| | NO-GO with a station or tower that has lost both wired relays, or with one of three relays cut off | Fixed, but for two cases | Open: `NATSeparatesATowerThatHasLostBothWiredRelays`, `FieldRelayBehindANATLosesBothWiredRelays` |
| | NO-GO with a distant field relay behind a NAT | Fixed, but for one case | Open: `FirstRequestAcrossManyNATsWithoutACentreIsBusy` |
| | Calls have no failover. A reload misses scheduled decisions and `link_rate` | Fixed | |
| | Ended decisions hold slots. A dead member stops its partner's recovery | Fixed | |
| | A new modem address, an untested link, a late `link_down`, a stopped relay that looks reachable, a link-local address | Fixed | |
| | A drain of the only wired relay costs decisions (known issue) | Fixed | |
| | An idle fleet is `busy` across a fifth slow path (known issue) | Fixed | |
| | An overloaded centre times out (known issue). Retries on narrow links are `unavailable` (known issue) | Fixed | With a known key and no slot, the centre's `timeout` stays, and comes at once |
| | A pair with 16 callers refused one request for 20 s | Not reproduced | Six runs of 5,000 decisions on real processes. In one, on cores shared with builds, an opening 5 s after the load got `busy`, which was not traced |
| | The backlog of an outage breaks later guarantees, also at the tower of backup links (two known issues), as in 13 `extreme-backup` seeds | Open | `BacklogOfAnOutageBreaksLaterGuarantees`, `BacklogOfAnOutageReachesTheTowerOfItsBackupLinks` |
| | Two wired relays each send a tower's whole rate | Open | `TwoWiredRelaysExceedATowersRateAfterAnOutage`. Seed 850136 has 85 NO-GO without loss |
| | The first wake-up of a modem, and a delay above every earlier one, give NO-GO (two known issues) | Open | `DecisionThatMeetsTheFirstWakeupIsNoGo`, `DelayThatRisesAboveEveryEarlierOneGivesNoGo` |
| | NO-GO without loss on hosts that stall | Open | `HostsThatStallInSlicesGiveNoGoWithoutLoss` |
| | NO-GO without loss in `extreme-backup` 4022 without its backup links | Open | It has 10. The first three opened within 0.3 s after an outage, as in `BacklogOfAnOutageBreaksLaterGuarantees` |
| | NO-GO without loss from urgent control messages or last-minute cancellations | Not yet attempted | |
| | A killed wired relay cost 3 of 6,551 decisions | Not reproduced | Simulated, 48 stations, 20 seeds: 1,640 of 1,640 had GO |
| | `predicted_go` is too high early in long fades. Repeated outages lengthen plans. A plan misses `min_go` after a rise (three known issues) | Open | `PredictionIsTooHighEarlyInLongFades`, `RepeatedOutagesLengthenPlansForMinutes`, `PlanMissesMinGoAfterAModerateRiseOfTheSlowdown` |
| | Few GO soon after primary links fail, and with a field relay on a narrow backup link (two known issues) | Open | `GoRateIsLowSoonAfterPrimaryLinksFailInFades`, `FieldRelayOnANarrowBackupLinkLowersTheGoRate` |
| | A missing vote ends a decision late in an overload | Open | `MissingVoteEndsADecisionLateInAnOverload` |
| | A late `busy` from a centre or for a retry | Fixed, but for one case | Open: `MembersRefusalThroughACentreIsLate` |
| | A late `busy` after a disk loss | Open | `BusyIsLateAfterADiskLoss` |
| | A late `busy` on stalled hosts, when a tower slows, and in seed 921489 | Not yet attempted | |
| | A delay stays in plans after a tower's relays have died | Open | `DelayStaysInPlansAfterATowersRelaysHaveDied` |
| | Refusals last 20 s after a relay was starved | Not reproduced | Simulated, one seed, the only wired relay paused for half of 5 s: the last refusal came 3 s later |
| | A deadline stays doubled. A saturated host lowers capacity, or makes stations relays. First probes overflow a narrow link | Not yet attempted | |
| | A member behind a NAT is not taken over | Open | `DeathOfAFieldRelayCostsMoreDecisionsBehindNATs` |
| | A relay that resumes after a pause slows its decisions | Not reproduced | Simulated, one seed, one of two wired relays paused for 3 s: no NO-GO in 207 requests. A field relay was not tried |
| | Nothing refuses for a tower that has lost 40% of its rate | Not reproduced | Simulated, one seed: 52 of 384 requests were refused, and all 197 that were admitted from 5 s after the loss had GO. 31 earlier ones had none |
| | One busy relay makes the whole fleet refuse | Not yet attempted | |
| | `storm-16s` with `load.zipf=0.5` has fewer GO than 0.4.0 | Open, with no test | Seed 12101 still has 389 `busy` and 97.45% GO, and takes 166 s on 6 cores. With 200 stations, three seeds have 0 to 3 `busy` and at least 99.6% |
| | The other regressions against 0.4.0 in GO rates, readiness and SCADA's acceptance. The missed targets of speed and scale, with the storm's late `busy` and refused retries | Not yet attempted | |
| Fleet | A restarted station stays not ready: after a burst, on its backup link, or on an isolated tower | Fixed | A whole tower that restarts while it is cut off [must wait](fleet-catch-up.md#catching-up). The new rule has an open bug: `StaleStationsOfTwoTowersMakeEachOtherReady` |
| | It never starts after a new key or name, or with a damaged copy of the fleet file, and ignores a reload | Fixed | |
| | A revocation misses nodes behind failed relays or on backup links. `publish` ignores the other centre. A restore brings tokens back | Fixed | |
| | A replaced key votes (known issue) or queries through a lagging relay. A stolen centre key's decisions go on | Fixed | With relays and a fleet file of this release |
| | A lagging node trusts a removed key. Two centres publish one serial number. One of two signers removes the other | Impossible | [Arguments](fleet-catch-up.md#what-no-design-can-give). A quorum of three signers is possible, and not built |
| | Decisions stay `uncertain` across two wire versions | Impossible | [Argument](fleet-catch-up.md#what-no-design-can-give) |
| | The unreleased b329a390 shares a wire version and rejects proposals | Not yet attempted | It concerns only that build |
| | Rolling back an upgrade loses what came since | Fixed | For a rollback to 0.5.0, which now keeps the data directory. Shown on real processes, with no test in CI |
| | A site stays locked after a stolen key. Copying the tokens stops the controllers. `node check` advises undoing a rename. The other faults of the runbooks | Fixed | Only the commands of `runbooks.md` have a test |
| | A forbidden request costs a switch or a cancellation. A report, headers or lists exhaust memory | Fixed | |
| | The station list misreads `None`, `#`, a short row, `Tower (backup)` and `north.`. The testbed shows over 100% loss | Fixed | |
| | The sizing of a centre is not measured for this release | Not yet attempted | |

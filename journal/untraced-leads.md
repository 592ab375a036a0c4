# Observations under faults that had no cause yet

An independent model saw these on real processes. The runs were not kept, so each was traced in the code and on the virtual clock. A dismissal names a path that
gives the same observation; it does not prove that the run took that path. Some of the centre's tests below have since become [scripts](../internal/centre/testdata/actions/README.md).

| Observation | Result |
|---|---|
| 201 for a decision that was then `refused` | Dismissed. A member that has refused a later request with the key votes no in the admitted one, so that [its refusal stays true](bugs/actions/refused-key-then-switches.md). The decision is NO-GO for all. `TestHiddenDecisionNeverSwitchesAfterItsRepeatWasRefused` |
| A repeat returned a second decision after a rollback | Reproduced, and safe. A rollback in place leaves no sign, so the initiator opens again. The members vote no, and the action's state names the first. `TestRolledBackInitiatorOfAPairLearnsOfItsSwitchFromACentre` |
| Cancellations were refused before `commit_at` | Dismissed. A station that has restarted cannot know whether it had claimed a level, and another attempt can be past its own `commit_at`. `TestRandomOperatorsAndFaults` now fails for any other `too_late` before it |
| Partial switches had no alarm at a centre when the run ended | Not reproduced. The alarm comes `confirm_timeout` after the window, and needs a link to a member. The same test now requires it at both centres once the links are back |
| Exit 12 for keys on slow links after a disk loss | [A bug](bugs/actions/key-times-out-on-slow-links.md) |
| Exit 13 from a centre that was being refilled | Reproduced, and safe. Members name a retry whose report the centre still lacks, and the answer changes once it has that. `TestCentreDeniesASwitchOnceItHasTheReportOfEachRetry` |
| After the loss of a station's and its controller's directories, a released alarm took its interlocks again | [A bug](bugs/controller/recovered-alarm-lacks-interlock.md#an-alarm-that-had-been-released) |
| `busy` for a deadline that a steadily slow station makes too short | [A bug](bugs/network/slow-station-gives-busy.md) |
| Another `execute_at` after repeated disk losses in a pair | [A bug](bugs/station/recovered-go-has-latest-time.md) |
| Members still `recovering` 15 s after a load with differing fleet files | Reproduced, and safe. In 11 of 140 simulated runs, always at a restarted station that other stations' fleet files lacked. They drop its datagrams, and it abstains only once a member has answered |
| Lost decisions that were found only on request, under rollbacks | Dismissed, from reading. A rollback in place of a whole decision leaves the disk of a station that was never a member, and members that have all results ask nobody. The request searches the fleet, and gets the saved outcome |
| From reading: a cancellation during the fetch of a retry's previous attempt counts as known | [A bug](bugs/actions/retry-outlives-cancel-during-key-lookup.md) |
| From reading: a centre's margin dates a retry's call after a short restart | [A bug](bugs/actions/retry-after-cancel-expires-with-large-clock-error.md). The test shows the date; no copy was run again |
| A write of the controller's `state.json` that hung 1.3 s before `commit_at` was missed | [A bug](bugs/controller/hanging-state-write-is-missed.md) |
| From reading: a restart before the verification loses the further requests for the age, and earlier pauses of the process are subtracted from an answer | [Two bugs](bugs/clocks/second-cut-hides-late-switch.md) |
| The reason `draining` for another member's veto | [A bug](bugs/centre/drain-hides-veto-at-centre.md) |
| A centre with an unreadable sector stayed ready and stored no report | [A bug](bugs/storage/unreadable-sector.md) |
| An export succeeded without saved decisions just after a disk loss | In a new fleet, [a bug](bugs/storage/export-succeeds-before-holder-is-asked.md#after-a-centres-listing). Among partitions, probably the [stated limit](decisions/undetectable-faults.md#disks) of a silent holder |
| `repeated` was absent after a concurrent request at another node | [A bug](bugs/actions/repeat-is-not-marked.md) |
| `--attempts` exits with 4 at a restarted member, while another node retries | Dismissed. An abstention's reason can hide a cancellation, so the command stops there, as documented. The code 4 has the same proof about the whole action as 3, and a retry that the other command opens later is a stated limit |
| From reading: a centre finds a key by its 47-bit digest | Dismissed. The initiator then compares 64 more bits, unless it is silent or the centre's fleet file lacks the group. A false repeat also needs the same text and group, so its chance is about n/2^47 after n such requests. It switches nothing. A stated limit, since reports would have to carry the longer digest |
| From reading: a member that misses a centre's cancellation learns it with an earlier time | [A bug](bugs/actions/notice-alone-misses-automatic-retry.md) |
| From reading: exit code 3 while every member of an attempt that failed everywhere is silent | [A bug](bugs/actions/denial-misses-silent-failed-retry.md) |
| A member that had restarted twice showed `pending` 14 s after the deadline | Reproduced only as a stated limit. In 2,800 simulated runs with two restarts of any kind, 124 were `pending` at least 4 s after the deadline, each after a reboot and while cut off. Such a member counts the decision's duration from its latest start, since its clock may be fast |
| A relay with an older fleet file counted the votes of a re-keyed member | [A bug](bugs/network/revoked-key-operates-through-lagging-relay.md#a-decision-that-opens-after-the-revision). One case remains a known issue |
| Simulated: `faults` 5020 had late results, and a station still `recovering` 14 s after a deadline | [A bug](bugs/network/direct-probes-fill-a-busy-station.md) |
| A `get` at a paused station was `pending` after the deadline | [Dismissed](bugs/network/direct-probes-fill-a-busy-station.md#two-other-late-answers). The answer changes with the outcome's sync |
| Simulated: absent executions in the `loss` case of `TestTowerWithManyDecisionsThatResumesInTimeExecutesAll` | [A bug](bugs/clocks/truncated-comparison-misses-orders.md). Each had its alarm |
| Simulated: an execution that was 3.0 s late, against a tolerance of 2.8 s, had no alarm | Reproduced with 2.9 s, as a [stated limit](decisions/undetectable-faults.md#clocks) |
| Plans with only a risk had a `vote_by` of 90 to 300 s after outages | [Two bugs](bugs/network/stalls-and-outages-lengthen-plans.md#one-stalled-level-passed-for-a-slowdown). One case remains a known issue |
| A relay kept a delay of 282 ms after short stalls, and an idle pair was `infeasible` for two minutes | [A bug](bugs/network/stalls-and-outages-lengthen-plans.md#stalls-passed-for-a-swing) |
| Simulated: other seeds of `TestSwingingDelayGivesNoNoGo` and `TestKeepalivesKeepModemsAwake` failed | [Two bugs](decisions/cellular-delay.md#other-seeds) |
| After a restore, a vote read `yes` where it had been `no` | [Reproduced](bugs/centre/late-centre-names-healthy-side.md#a-vote-that-read-yes-after-a-restore), and a known issue |
| A data directory reappeared while the load had moved it away | [A bug](bugs/storage/moved-directory-reappears.md) on one path |
| From reading: a crash before the next scrape lost `GonogoLevelRefused` | [A bug](bugs/centre/alarms-across-restarts.md#counters-that-no-record-shows) |
| From reading: a refill that never ends made a centre refuse its exports | [A bug](bugs/centre/incomplete-exports.md#a-refill-that-never-ends) |
| From reading: a centre's resolutions queued without limit at a faulty disk | [A bug](bugs/centre/resolution-reaches-no-member.md#calls-that-accumulated-at-a-stalled-disk) |
| A centre with 20,000 unreachable stations used most of a core for 90 s | [Reduced to a third](decisions/centre-feed.md#greetings-that-nobody-answers) |
| In a fleet mixed with 4e98aa9, one group with no GO stayed `uncertain` | Reproduced on [two paths](decisions/upgrade-check.md#the-group-that-stayed-uncertain). With that release, a member was upgraded before the outcomes were compared, and the second member's upgrade ended it |
| `time_unverified` stayed open after a resolution, and `resolve` was refused | Reproduced. The resolving operator had not seen it, so a new alarm is intended, and `acknowledge` closes it at a centre. Nothing closes it at the members, which is a known issue. Letting the resolution cover it would hide a switch that may have been late |
| `get` stayed `unavailable` after a damaged archive block was dropped | Reproduced, and a known issue. The read of an absent record in the lost span fails, and only an absent record starts a fetch. The other members and the centres keep the outcome. Reading it as absent is no safe fix: the station would have to treat that span like a lost disk, or it could report `abstained` where it had GO |
| Retries on 64 kbit/s links were `unavailable` with wired relays | Reproduced, and a known issue. Simulated with two wired relays: 3 of 75 at 5 retries a second, 0 of 15 at one, and 0 of 75 on 128 kbit/s. The real fleet, with 114 of 304, also had bursts of 100 decisions; the test has none |
| Simulated: executions just after a [wired relay's pause](bugs/clocks/relay-pause-hides-wrong-clock.md) | Reproduced, and a known issue. With a threshold of 1, a member whose clock stepped by 1 or 1.5 s executed that much early with no alarm, also with fixed timing and the shortest deadline. Of six delays from 50 to 300 ms after the pause, only 200 ms showed it. A step of 3 s with earliest execution gave a split with its alarm, and a step back no execution |
| In an overload, a centre answered a cancellation with `no_go`, and a later `get` with `recovering` | Reproduced on one path, and a known issue. The answer includes a member's reply after waiting 0.9 s for its write, and `get` reads only the database. It needed an earlier write in progress and no reply to the `get`: with syncs of 5 or 8 s and a cut, but not with 1 to 3 s, nor without the cut. The real runs' write times are unknown |
| In an overload, reports reached a centre up to 57 s late, and a SCADA state point kept an earlier NO-GO | Reproduced, and a known issue. Simulated with three stations, after a minute of 20 test decisions a second: the point changed 58 s after the switch on 64 kbit/s links, 48 s on 128 and 3 s on 200. At 67 a second on 64 kbit/s it had not changed after 70 s |
| On ext4 without birth times, 15 of 33 restores went undetected | Reproduced by making the write marker unsupported, and a known issue. `cp -r` of `log/` alone goes undetected; `cp -a` or `cp -r` of the whole directory is detected. It is no undetectable fault: that copy truncates the segments, which canaries would show, but only a store with a marker reserves them. The 33 restores were not run again, and the test has neither the 1 s times of such inodes nor their reuse |

`abstained` with the group `split` has a test again: `TestAbstentionBesideGoIsASplit`.

## Not yet reproduced or dismissed

- One `cancel` in a load of 10,934 decisions was refused with "the proposal has not arrived" without a fault, on an overloaded host.
- In a load of 5,808 decisions on an overloaded host, 3 members with a lost disk stayed `recovering`, 2 lost decisions were found only on request, and 4 alarms came late. Those that were read followed a stall of the engine.
  One run had 11 NO-GO in 560 decisions, where 0.7 were predicted.
- In loads of 12,440 decisions on 74edac2, a stale clock sample of another tower gave `clock_offset` for about 20 s; three attempts did not reproduce it. In a burst on 64 kbit/s links, one `busy` took 3.3 s.
- In a fleet mixed with 74edac2, 2 of 313 actions switched after exit code 3. All members of both retries ran that older build.
- On a host with a load near 110, some orders 0.45 s or less apart had GO and did not complete.
- Simulated: a delay stays in the plans after it has ended, if both the relay and the deputy of its tower are dead.
- Simulated: with 134 towers and the own relay dead, the shortest deadline stayed doubled after another tower's outage.
- Draining a whole fleet during a cut raised `unconfirmed` in 3 of 7 runs, and in 1 of 7 at 74edac2.
- From reading: a station whose round of denial is lost for its whole second might deny a retry of an added member. About 25 times of the cut did not show it on the virtual clock.
- In a load of 3,768 decisions on ace56dd, two `busy` answers were late and two cancellations failed, those in an overload on 64 kbit/s links.
- Simulated: in a few percent of the runs in which a tower falls to a tenth of its rate, a `busy` took 1.1 to 2.8 s. The opening call probably waited for a delay that was a queue.
- On a [saturated machine](decisions/saturated-machine.md), 98% of the admitted decisions reached GO, and 20% to 95% with stolen time. The proxy was starved too, which no station can measure. One run had 4 `infeasible` refusals.
- With only the stations stopped, for 47% of the time in slices of 60 ms, 59% of the admitted reached GO, and 25 of 32 of those opened at least 5 s after the stops began. With longer stops it was 19% to 57%.
  A guess: the mean host delay leaves out stalls, while a level waits for its slowest member.
- While a host was saturated, relays still lowered their capacity by up to 96%. The late proxy may explain all of it.

## Seen while testing the action state, the RPC layer and the timing component

Refusals and costs:

- Simulated: `degraded` seed 774004 has 32.4% GO, against 39.7% before c9f6c90. [Fewer timer comparisons](bugs/clocks/timer-comparisons-load-slow-links.md) have not restored it.
- On 128 kbit/s links, a retry's `busy` took up to 7.7 s. The simulated [overload](bugs/network/retries-unavailable-without-fault.md) gave `unavailable` in its place.
- Since 6b28437, 12 real stations on 26 kbit/s links are ready after 42 to 45 s, against 24 to 25 s.
- Simulated: a wake-up of 2 s gave one in 360 runs.

## Seen while testing wired relays, backup links, publishing and SCADA

Refusals, delays and costs:

- Simulated: a step of every clock in the fleet gives NO-GO without loss. With one wired relay, one seed refuses requests over 20 s after that relay was last starved. ab612971 does both too.
- On a starved host, 109 of 2,400 real stations acted as field relays while both wired relays ran.
- Simulated: `extreme-backup` 4022 breaks promise 2 in 4 decisions without its backup links, with no queue overflow.
- `TestControlMessagesLeaveRoomForGuaranteedDecisions` once lost a guaranteed decision on seeds that it does not run. Its two cases with narrow towers and urgent load now pass on seeds 1 to 30, and the cause is untraced.
- `TestFleetWideRestartEndsIdle` failed in 1 of 150 timings. That did not recur in 300 timings at 97914d6f, 450 at ab612971, or 600 timings and 198 seeds since. The failures in the logs that were kept precede the fix in 97914d6f.
- Records of real processes still break the checker's rules on late `busy` and on repeats of keys under faults. Only samples were traced, to stated limits.

## Seen in the final checks

- Simulated: with a wake-up of 1 s, 1 of 100 seeds of `TestKeepalivesKeepModemsAwake` sends more keepalives than the test allows.
- Simulated: pulses of 200 ms a datagram, for 1 to 2.5 s in every 15 s, gave NO-GO without loss in 24 of 576 requests with the shortest deadline, mostly in idle cells. The known issue on unseen delays names them, but its test has no pulses.
- At about 8 decisions a second for each station on 256 kbit/s links, 50 of 721 decisions with a missing vote ended up to 5 s after `vote_by`.
- On 06b5663c, in overload on 64 and 256 kbit/s links, 53 of 672 decisions with a missing vote ended 2 to 6.4 s after `vote_by`, where the manual says "shortly after". They still ended by the deadline. No test shows it.
- A test decision raised `uncertain` at both centres, after one member restarted and the other lost its disk.
- After several disk losses, some NO-GO decisions stayed `uncertain` at their members, with no alarm at a centre.
- From reading: after a disk loss, over 50 simultaneous requests [could read `unknown`](bugs/storage/get-waits-behind-catch-up.md) for a while, although a member has the outcome.
- Simulated: `storm-16s --set load.zipf=0.5 --seed 12101` has 389 `busy` and 97.45% GO, with 79% at its worst tower. Release 0.4.0 has 6 and 99.43%. Two other seeds are within 0.2 points of it.
- In one of three real runs with a killed wired relay, 3 of 6,551 admitted decisions missed GO. The history was not kept.
- In a sustained overload of towers (8 stations, 200 kbit/s), a centre's latest report of a GO came 43 to 67 s late in three runs at 06b5663c, and 64 to 112 s in three at 273b9252. SCADA state points kept valid earlier values meanwhile. The manual's 30 s for a storm does not hold there.
- With the race tests and 16 reproducers sharing one machine, at a load of up to 98 on 32 cores, `TestOneOfTwoCrossingProposalsSwitches` and two of 178 reproducers had NO-GO without loss. Nothing was changed.
  The test then passed 12 of 12 cases, and the reproducers 3 of 3 runs each on the idle machine. A host that gets busier during a decision is the likely cause, and is not proven.

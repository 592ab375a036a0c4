# Wrong clocks

The requests for each decision's age have been replaced by [one comparison for each peer](pause-verification.md). The rest still holds.

## The problem

On real processes, a station whose clock stepped 5 s during 38 s of idleness switched 5 s apart from its group, with no alarm. Its samples
had expired, so it set its timers and voted by the wrong clock. It noticed the error 0.2 s later, and nothing used that. One peer's wrong
clock could also make a correct station unready, and a clock that was fast at the start kept its station unready after the correction.

## Options

| Option | Verdict |
|---|---|
| Move a live decision's timers whenever the peers prove them wrong | Not built. If the whole fleet steps near a deadline, members get their samples at different times, and split an execution that monotonic timers keep together |
| Require a fresh sample before each vote | Not built. It adds a round trip to an idle station's vote, and turns loss into NO-GO |
| **Check the timers, not only the clock, before every claim** | Kept. No GO exists without a claim, and a member that has claimed nothing can still vote NO. The check adds no message |
| **Carry the last quorum's samples forward on the monotonic clock, widened by 100 ppm** | Kept. A step shows at once after any idle period below hours |
| Refuse an offer that is dated in the future | Not built. After a disk loss and a step, that NO could follow a forgotten YES |

A restarted member is the exception to fixed timers: it set them from an unchecked clock, and can no longer vote NO. It moves them once,
at the first quorum, and holds `execute` for up to twice `max_clock_error` after its start until that arrives.

Readiness now needs a quorum against the clock. One clock against another only withholds claims, so a fleet of two stays ready and gets NO-GO.

With an even number of clocks, a relay used to report the interval between the two middle ones. Two against two then spanned both
clusters, and each passed. It now reports one clock's interval, with its own clock breaking the tie.

## No majority against is not a confirmation

`mixed-faults` later had members execute 2 s late, in 1 of 300 seeds and once more with other timing. The first guess was a timer that
escaped the check. Printing each claim's samples showed that the check ran, and passed on a tie:

- A slow member had two peers: its relay, and a standby with the same error and no quorum yet.
- A slow member had two correct relays. It had read one's sample after a pause, so that interval was 2.8 s wide and fitted both times.
  It had displaced a precise one, because it missed containing it by 10 ms.

| Option | Verdict |
|---|---|
| Claim only with a narrow sample | Not built. A slow link never has one |
| Any peer that proves an error withholds claims | Not built. One wrong member would stop its relay's own decisions |
| Count only peers with a quorum | Not built. Most of a relay's peers have none, so one wrong cell would outvote its own |
| **A proven error must be outvoted by intervals that exclude its time; a quorum counts twice** | Kept. It only withholds claims, so readiness and timers still need a majority |
| **A precise sample outlasts delayed ones that agree with it, for 15 s** | Kept. It covers a member with one peer |

A further 400 seeds had one more: a member restarted with a fast clock, had no sample after twice `max_clock_error`, and executed 1.4 s
early. It now waits for a sample until its window ends. The cost is that a member that restarts and is also cut off does not execute,
even with a right clock. That raises an alarm, and switching at the wrong time raises none. A longer fixed wait would only have made the case rarer.

The first sweep also found uncertain results 6.6 s before the deadline. The planner had left that long for the closing sync. It now leaves at most 3 s.

## Result

Simulated: 80 stations at 15% loss, with overlapping steps of +5 s, −1 s and +1 h at random and busiest stations. 7,014 decisions over
20 seeds had no execution split and no violation. In seed 1, all 167 decisions without a stepped member were GO; of the other 166, 35
executed together and 131 were NO-GO.

## A restart with a fast clock

A restored member set its timers from an unchecked wall clock, and corrected them at the first quorum. With a clock an hour ahead it had
closed by then. It showed GO or not, and `inspect` returned K, while the group was still making levels. One strategy split 2 of 50 thresholds.

| Option | Verdict |
|---|---|
| Hold back only `execute` until a sample arrives | The old code. Closing, the hand-over to the reconciler and `inspect` each leaked separately |
| Save the boot ID and the monotonic time with each record | Not built. It covers a restart of the process, and wrong clocks come with a restart of the machine |
| **Take the start as the creation time until a peer confirms the clock** | Kept. Every timer derives from that one value, in the engine and the reconciler. The strategy splits at most 1 of 50 |
| Count only a narrow sample as a confirmation | Built, and replaced. One slow round trip would cost a correct clock its execution |
| **Delay the timers by the part of the sample's uncertainty that exceeds the settle period** | Kept. The window's end does not move, so the delay cannot cause a late execution |

The cost is that a member that restarts while cut off reports `abstained` up to one duration later. The checker took that for a late result
in 56 of 60 runs of the `disk-failure` adversary, and now allows it for a member that is dark or partitioned.

## A paused virtual machine

A member whose clocks all stood still for 10 s switched 10 s late, although it had measured the offset. The first idea was to move the timers
whenever a quorum proves them slow. But once a time daemon has stepped the guest's wall clock, the station sees exactly what it would if the
whole fleet had stepped forward, and then the timers must stay. Wall clocks cannot tell the two apart.

| Option | Verdict |
|---|---|
| Withhold `execute` when the timers are disputed | Not built. A fleet-wide step would split every scheduled execution |
| **Send the sum of the wall clock's steps with each sample, and compare monotonic clocks** | Kept. It is one byte unless the clock has stepped |
| Trust one peer's monotonic clock | Not built. chrony slews that clock too, so one bad time server would move a relay's timers. The newest quorum's wall clocks must show the lag as well |
| **Send a sample at once to a peer that was silent for 1.5 s** | Kept. An acknowledgement without a sample then proves that there was no long pause, so busy links need no probe |
| **Probe an idle link 1 s before and after an execution** | Kept. Otherwise the blind time is a keepalive period, 8 to 25 s |

Simulated bytes per decision, `small.yaml` for 10 minutes, seeds 1 to 4:

| Variant | Bytes |
|---|---|
| Before | 35,673, 31,412, 34,691, 35,757 |
| Without the sample after silence | 35,805, 31,366, 34,595, 35,893 |
| Without the probes | 35,636, 31,458, 34,750, 36,000 |
| With both | 35,637, 31,459, 34,751, 36,001 |

The scenario's own 15 s had suggested up to 14% more, which the longer runs did not bear out.

A late execution reuses `missed`, which every controller and alert rule already treats as an alarm. That alarm used to end once the member
reported `switched`, so the record has a flag that keeps it open.

Trials on real processes then found more late executions:

| Case | Wrong assumption | Change |
|---|---|---|
| The relay restarts during the pause, and no alarm follows: 3 executions in 26 random runs | Some peer's monotonic clock is known from before the pause | Without such a peer, check the execution against the quorum's wall clocks for a minute |
| Two members restart with the same clock error, and reach only each other | One peer confirms a clock | The same check. Waiting for a quorum would split every restart in a partition, though most have right clocks |
| The pause is inside the window, and the controller connects after it | `execute` is handed over when it becomes due | Check each handover |
| A sample that waited in the socket shows 1.7 s of a 10 s pause, which opens the window (simulated) | The first sample shows the whole pause | Withhold `execute` until the next round trip |
| A member joins a decision after its pause, and switches 2.5 s late with no alarm: 5 executions in 14 random runs | Samples from before a pause stay true | Widen them by the pause |

## Tests that passed by their timing

New keepalives and plans broke the tests of a paused machine and of a stepped area. Each had tried a few fixed times. Random times, members,
loss and background decisions then failed in 260 and 78 of 1,000 simulated seeds, and in 4 and 2 of 2,000 with the changes above and below. A trace showed the
second defect, and reading the code the others. The changes were not measured separately.

| Defect | Change |
|---|---|
| The acknowledgement of a queued sample stopped the repeats of the current one | Only a sample that was sent after the silence counts |
| Relays compared clocks only with the route's other relays. A member that is another area's relay outvotes its single foreign peer | A relay takes no level 0 from a member whose clock provably differs from its reference |
| On a busy link, the sample was up to 4 s older than a step | A station sends a sample as soon as its clock or its reference moves |

In one of those four, a peer that was new since the pause completed the round trip. A lag by wall clocks now withholds the execution too.
That took late executions from 3 to 0 of 2,000, and needless misses from 1 to 8.

## The remainder of a pause

`go test ./internal/station/engine -run 'TestRandom(Machine|Area)' -clock-seeds 2000` later gave 6 needless misses and 1 execution that was 2.49 s late.
Traces showed one cause. Queued samples prove a pause in increments, and the timers moved only when the increments summed to more than
`max_clock_error`, so up to 400 ms stayed in them. In seed 1945, 382 ms stayed. Wall clocks showed 461 ms, which withheld `execute` until the window ended.

Now `max_clock_error` only decides whether there was a pause. After that, every proven increment moves the timers.

## A relay's reference moves between two claims

The trace of seed 316 of the area test confirms the guess. A member whose area is 2.59 s fast claims level 0 at 45.8 s, and its relay
accepts the claim. By 47.6 s the relay has sampled 8 stations of the other area, and its median has moved to their time. The other member claims
at 48.4 s. The relays' references now agree, so level 1 is created from claims that were checked against different times. The fast member claims
no further level, so this needs K = 1, which the test sets. No alarm follows.

| Option | Verdict |
|---|---|
| Compare the relays' own clocks too | Not built. One wrong relay would stop every decision that spans its area |
| A member with wrong timers adopts no level | Not built. It turns the late execution into a split |
| Keep a peer's previous reference for a sample's lifetime | Not built. Two claims can be further apart, and a fleet-wide step would stop decisions for that long |

The relay's exchange now checks the earlier claims again with each new one, and creates no level 1 once it has seen a conflict. Seeds 0 to 1,599 and
2,000 to 3,999 pass. A brief conflict can therefore cost a GO. The first version also ran the check at wired hubs, whose route is shorter than
the offer's, and crashed 4 of 22 `tight` fleets.

## Needless misses that remain

Seeds 2,034 and 3,903 of the pause test give `missed` although the machine resumed before the deadline. I guessed at another remainder in the
timers. The traces show an idle link and a pause of 2.9 s: the probe 1 s before the station's own deadline is answered 1.85 s after the group's, and the
round trip that confirms the pause does not fit the 2 s window. Without that round trip a sample that waited in the socket causes a late execution.
An earlier probe would cost every execution a frame, and only move the boundary. Neither was built.

A step of the fleet's time during a restart still gives a false `missed`. The samples equal those of stations that restart with a shared error
and are then corrected, which is a real late execution.

## A restart after a late execution

The check after an execution was a timer in memory, and a restart removes the monotonic samples. A member that executed late while cut off
and then restarted raised no alarm. Afterwards nothing distinguishes it from one that was on time, so the choice is which doubt raises an alarm.

| Option | Verdict |
|---|---|
| Mark every execution until its check has passed | Not built. It costs a write per decision, and every crash in the second after an execution would be an alarm |
| Save the boot ID and the monotonic time | Not built. It does not cover a reboot |
| Compare the wall clock with the peers' after the restart | Not built. A reboot or a time daemon has corrected it by then |
| **Mark an execution only while no peer answers, and raise `missed` if a restart finds the mark** | Kept. The mark shares the write of `executed`. A false alarm needs both an outage at the execution and a restart before the next contact |
| **Run the check as soon as a sample arrives** | Kept. Its backoff had delayed the alarm, and would have delayed the mark's removal, by up to 30 s |

Real processes, 3 stations, a pause of 10 s, and one run of each:

| Pause begins before the deadline | Links after it | Kill after `execute` | Alarm before | Now |
|---|---|---|---|---|
| 3 s | Cut | 0.1 s, 5 s | No | Yes |
| 0.3 s | Cut | 1.2 s | No | Yes |
| 0.3 s | Cut | 0.2 s | No | No: the station cannot yet know that it is cut off |
| 0.05 s | Working | 0.2 s | No | Yes. The first version waited 250 ms for an outstanding write, and lost it |
| None | Cut for 3 s before it | 0.1 s | No | Yes, falsely |

The `execution` family, seeds 101 to 124 (simulated, 11,985 decisions), had 68 false alarms before and 67 after.

## A fault that the relay shares

On real processes, a member that was paused together with its relay switched 5 s late with no alarm, in 10 of 10 runs. A dead relay, or a tower
that restarted with one wrong clock, also gave executions at the wrong time. A member's time had been checked only against its own relay.

| Option | Verdict |
|---|---|
| Every member samples a member of another tower | Not built. It adds a handshake and two probes per member and decision |
| Add a relay's pauses to the monotonic clock that it reports | Not built. Two stations then take each other's correction for a new pause, without end |
| Take an early result of another member as proof | Not built. It gives no amount, and depends on the controllers |
| **Report pauses in a field of their own, as a reason for doubt. In doubt, ask members for the decision's age** | Kept. The age needs no earlier sample and no wall clock, so one mechanism covers all three faults |

Four wrong guesses showed in the first trials:

- Wall clocks still had the last word after an execution, and raised a false `missed` in 6 of 100 simulated pauses and about 15 of 100 restarts.
- Asking on the direct path at once gave a correct station samples of the wrong tower, which made it unready in a fleet of six.
- Unlimited direct requests raised the datagrams of a dark tower from 15,168 to 57,167. A member without peers now sends one, before the execution: 15,749.
- A relay forgot another after 30 s of outage, and with it the evidence of a pause.

Simulated, seeds 1 to 3, before and after:

| Scenario | GO rate | Bytes per decision |
|---|---|---|
| `small` | 1 and 1 | Within 0.6% |
| `fixed-time` | 0.99985 and 0.99977 | Up to 0.2% more |
| `mixed-faults` | 0.341 and 0.334 | 2% to 5% more |

In `mixed-faults` the 99th percentile of the execution skew rose from 0.6-1.2 s to 1.0-1.2 s. The likely cause, not traced, is the wait for an answer after a restart.

## What the time daemons tell the kernel

`wait-for-clock` accepted any `maxerror` below 16 s. From the sources:

| Daemon | Before it has synchronized | After |
|---|---|---|
| NTPsec to 1.2.4 (`start_kern_loop` in `ntp_loopfilter.c`) | `STA_PLL`, and both errors 16 µs: seconds in a field of microseconds. Commit fe098d00d fixes it | An offset, its jitter and its root distance |
| chrony (`sys_timex.c`, `sys_generic.c`) | Both errors 16 s | Both include the offset still to slew. `STA_UNSYNC` stays set without `rtcsync` |
| timesyncd (`manager_adjust_clock`) | Nothing | Both errors 0. `STA_UNSYNC` stays set if the RTC keeps local time |

So neither `STA_UNSYNC` nor `maxerror` works for all three. The command now also recognizes NTPsec's starting state, and waits while over 400 ms
is left to slew. The states are tested as values; no daemon was run.

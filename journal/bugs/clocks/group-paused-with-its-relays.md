# A group that was paused with its relays switched late, with no alarm

**Found by.** A model's survey in the simulator: 48 stations on 6 towers, 8 decisions a second, 20% loss, seeds 1 to 4 with 642 decisions in all. Machines
stop for 5 s, and their wall clocks are corrected as they resume.

**Cause.** A member moved its timers only by what its own samples or another member proved. If the whole group and its relays stopped, neither showed anything.
The relay learned of the pause from the other towers within 0.1 s, and its report only made the members compare timers with each other.
Field relays had the same defect. Most such decisions ended in NO-GO there, which hid it.

**Fix.** A member also compares its monotonic clock with the relay's corrected one: the relay's monotonic clock plus the pauses that it has proven. That is a gain only for a
member that shared the pause. As before, timers move by no more than the wall clocks confirm.

| Paused | Relays | Late with no alarm | Late | False alarms |
|---|---|---|---|---|
| Four towers and the wired relays | Wired | 26, now 0 | 47, now 2 | 40, now 53 |
| The same towers | Field | 2, now 0 | 17, now 5 | 61, now 69 |
| One tower | Wired | 0 | 0 | 28, now 2 |
| | Field | 0 | 1, now 0 | 30, now 22 |
| One member | Wired | 0 | 0 | 3, now 0 |
| | Field | 0 | 0 | 11, now 2 |

With five towers paused, the first change alone took the silent late switches from 57 to 0. More members now find a pause that their relay shared, and its date is good to 1 s only. That probably explains the further false alarms.

## Options and wrong guesses

| Option | Result |
|---|---|
| Let any reported pause allow a move | Rejected. A report includes what wall clocks gained across a peer's restart, so a step of all clocks and one restart would make switches early. Samples now state that part |
| Add the proven pauses to the monotonic clock that a sample states | Rejected. The relay would take the members' corrections for a further pause of its own |
| **A second bound for each peer, which falls only after 30 s** | Kept. A relay that was paused alone first falls behind and then corrects itself, which must be no gain |

I took the relay's proof to be exact, and a test of a step after its pause switched early. The relay had proven 12.7 s for a pause of 5 s. A sample that has waited in the socket has
a round trip that lacks the pause, so its upper bound was too low, and that peer's next sample showed the pause again. Wall clocks had always capped the result, so nobody had seen it.

In an idle fleet two more steps were missing. A relay now probes its members when its own wall clock steps. It also announces the narrow reference that follows the wide one of a pause.

## False alarms of a paused tower

A member of a wired relay dated a pause by samples that were 4 s apart, less 0.5 s for a wait in the socket. Now a sample counts from the sending of the frame that it acknowledges,
which is exact, and the first frame after an execution asks for one. In a storm of 320 stations that cost 0.2% to 0.4% more bytes with wired relays, and nothing measurable with field relays.

A frame to a member that has left others unanswered for 1.5 s also has a sample, which a paused member reads before it executes. Adding one after any such silence made a modem's wake-up look like a slow link.
With a pause of 3 s and 60 seeds, that took the switches
that were over 0.8 s past their window from 7 to 0.

## The tests whose expectations had been changed

**The paused tower.** It first required no violation at all. That holds again on its seed, but not on about a third of other histories, and cannot. 60 seeds have 19 false alarms, each for an execution at most 0.4 s before the
pause, after which the member had sent no frame that arrived. For it that run equals the one in which the pause came first, where the alarm is required. Others execute up to 0.12 s after the window, since a sample proves a pause only to a round trip.
The test now allows exactly these two, within 1 s and 0.4 s. It had allowed 4 s and 0.8 s. A script without loss allows no alarm from 0.6 s on.

**The jump of a relay's clock** has had a GO rate above 70% and no violation since its first version, and was only made stricter.

**Two tests of rule 16** required `execute` within 20 ms and 300 ms of a stalled last level. Their windows must still open within those limits, and `execute` may follow by one round trip, which takes 151 ms there.
The first expectation contradicts `TestRule16MachinePausedInAStalledLastLevelDoesNotExecuteLate`: until a reply arrives, the member has had the same events in both runs, and an execution in that one is 8 s late.

## Not fixed

- A member whose own monotonic clock jumps ahead executes early. Its timer fires before any message could tell that from a relay's pause, so only a round trip before every execution would help.
- If most towers were paused and their wall clocks stay behind, nothing confirms the proof, and the group is still late with no alarm.

Both are [undetectable](../../decisions/undetectable-faults.md#clocks), and `testdata/clocks/limits` pins them. An alarm for a proof that no wall clock confirms was considered. It would be false after a jump of one clock, and would
not cover a decision that opens just after the pause, which follows the same wrong clocks. It was [built later](contradicting-clocks-raise-no-alarm.md).

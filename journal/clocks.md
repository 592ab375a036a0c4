# Wrong clocks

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

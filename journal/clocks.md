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

## Result

Simulated: 80 stations at 15% loss, with overlapping steps of +5 s, −1 s and +1 h at random and busiest stations. 7,014 decisions over
20 seeds had no execution split and no violation. In seed 1, all 167 decisions without a stepped member were GO; of the other 166, 35
executed together and 131 were NO-GO.

# Ordinary cellular delay: swings, smooth jitter and idle modems

All figures are simulated, unless marked. The dropped variants were not committed.

## Problem

Three kinds of delay gave NO-GO without loss. [Smooth jitter](../bugs/network/smooth-jitter-passes-for-a-queue.md) passed for a queue, the next peak of a
[slow swing](../bugs/network/slow-swing-of-delay-is-not-planned.md) was not planned, and an idle modem held the first datagrams for 1.5 s.

A matrix on the virtual clock measured the first two: 11 shapes (sines of 1.6 to 40 s, for the tower or for each link, a sawtooth, a square and random walks), 10, 25 and
100 ms a crossing, an idle or a busy cell, present from the start or beginning later, and 4 seeds. After 35 s each fleet opened 12 decisions with the shortest deadline and K = R.
The design was tuned on these seeds.

| Each row adds to those above | NO-GO of 6,336 requests | Refused | Mean deadline |
|---|---|---|---|
| Before | 613 | 58 | 17.0 s |
| A burst tests each decrease | 327 | 9 | 17.6 s |
| Plans keep a swing's peak | 47 | 2 | 19.3 s |
| A known peak is no sign of congestion, and survives a decrease | 12 | 0 | 19.9 s |
| Jitter is no swing; a new peak starts probes (chosen) | 9 | 3 | 19.7 s |

Of the last 9, 7 are in idle cells. The members' keepalives come together every 8 s, so a relay can miss several peaks in a row. A delay above every measured one is still a new fault.

## A burst

The earlier attempts looked at the round trips, which are the same for a queue and for a swing. The relay now sends a few probes at its nominal rate. Behind a bottleneck
the last take longer than the first. If they do not, and all arrive, the decrease is undone, and for a minute the burst comes before any decrease.

The real queues are a tower of 2 Mbit/s that falls to 200 kbit/s under 10 requests a second, and `tower-collapse`. The first is chaotic: single seeds range from 17% to 100%.

| Variant | GO, slow tower (12 to 60 seeds; 72% to 76% before) | `tower-collapse` (40.7% before) |
|---|---|---|
| Every decrease waits for a burst | 49% | 9.8% |
| Decrease first, and a burst may undo it | 57% | 19.3% |
| Only below a quarter of the tower's rate, with samples that span the burst | 61% | 40.7% |
| A burst of 80 ms in place of 150 ms, repeated after 30 s (chosen) | 66% to 70% | 40.7% |
| The burst waits until the queue has drained | 57% | |
| The burst waits for the second decrease | 67% | |
| A second, longer burst confirms the result | 67% | |
| A pause repays the burst | 67% to 71% | |
| A burst that finds a bottleneck halves the rate | 70% to 72% | |

A relay cannot send much beyond what a tower with a quarter of its rate still carries, and a full queue drops the probes without a rise. That is why the first variants failed.

**Cost.** The slow tower loses 5 to 10 points. The guess was that bursts undid true decreases, but none did in the 8 worst runs. The first decrease is too gentle there, and the
80 ms that one burst adds seem to tip some runs into a queue of seconds. `slow_busy`, which 1 of 180 such runs had before, now came in up to 3 of 40. A steeper first decrease is the next thing to try.

## The peak of a swing

A fault must be forgotten as soon as it ends, and a swing must not. A peak therefore counts for six times as long as its fall took, or three times as long as it was last absent, and for 2 minutes at most.
A step that happens once gets no time at all. Three mistakes on the way:

- A false decrease erased the peak, and a gradual rise entered the class's mean and deviation until it was no outlier. The reference is now the link's own median and jitter.
- Noise on a constant delay started a fall that the end of the fault completed. Only a sample on the way down counts.
- Random jitter returned to its peak like a swing, and plans stayed four times too long after it. Consecutive round trips must differ by under a tenth of the peak.

## Idle modems

The time from a link's first frame after an idle time to its first acknowledgement is a wake-up if no frame of either side is missing and the next round trip is fast.

| Option | Result |
|---|---|
| Plan for the wake-up | Not built. A proposal meets it at three stations, and slow votes and a late `commit_at` meet it again: 4.5 to 13 s of each deadline, and refusals of the usual ones |
| Halve the keepalive until the modem stays awake (chosen) | No change of the plans. Such a link has two to four times the idle bytes |

No sample exists until the first keepalive, so until then a plan that chooses its length leaves 4.5 s if one of the initiator's links has been idle for 2 s. A deadline that the caller
gives with the rounds is not lengthened, and can still fail in those first seconds. A cell whose keepalives already take 3% of its relay cannot shorten them.
Four kinds of modem, 56 opening times from 1 to 40 s and both kinds of execution gave no NO-GO and no refusal in 448 requests. One case passed on real processes too.
Other models then found 1 NO-GO in 360 further seeds. They also found that all links try the long keepalive again together after 10 minutes: 3 to 6 of 30 decisions opened then were NO-GO,
with a free deadline only if the wake-up took 2.5 s. A sawtooth of 60 s still gave 11 NO-GO in 60.

That second try is gone. A trial cannot be made harmless, since it must let the modem go idle. So a late answer is now tried again at once, twice on a link that has answered promptly before, and a
confirmed wake-up shortens the keepalive until the next start. The 30 decisions at 10 minutes are all GO. The cost is one more wake-up after a start, where a decision with little spare time can still be NO-GO.

## Deadlines of minutes

After a delay of 1.5 s for 2 s, plans of 20 rounds had deadlines of 190 to 230 s for some seconds, and after 3 s for 10 s about 1,200 s. The few round trips of the held frames passed for jitter, which a plan
allows at every hop. A round trip that is over 1 s too long now counts only once the outliers have lasted as long as the first of them. That gave 22 to 29 s, and 19 to 440 s.
The last is the true need while that delay lasts. Short cuts without a delay gave up to 47 s, from the estimate of fades, which is unchanged.

## Cost elsewhere

GO rates on new seeds, with the number of runs. Each row adds to those above.

| | `degraded`, 24 | `bufferbloat`, 3 | `tower-collapse`, 3 | `delay-spike`, 3 | Tower at 150 kbit/s, 40 | At 200 kbit/s, 40 |
|---|---|---|---|---|---|---|
| Before | 57.1% | 79.7% | 38.7% | 96.7% | 52.7% | 76.1% |
| Idle modems | 57.1% | 79.7% | 38.7% | 96.7% | 53.0% | 76.1% |
| Burst | 56.6% | 79.7% | 38.7% | 96.5% | 49.3% | 68.6% |
| Swing | 56.5% | 79.7% | 38.7% | 96.5% | 49.1% | 65.2% |
| Held frames | 56.7% | 79.8% | 38.7% | 96.5% | 48.6% | 66.0% |

All of these changes together, on further new seeds. The sweep of `surge` and the cliff `triple-storm-50` were not compared.

| | Runs | Before | After |
|---|---|---|---|
| `extreme` | 300 | 61.09% | 61.05% |
| `lossless` | 10 | 90.54% | 90.55% |
| `field` | 15 | 91.34% | 91.42% |
| `tight` | 8 | 85.08% | 85.07% |
| `past-congestion` | 3 | 91.6% | 91.5% |
| `clean-links-16s`, `dark-tower`, `past-fades`, `rare-fades`, `surge-loss` | 3 each | | The same rates |

## Other seeds

**A relay was replaced under a swing** in 5 of 150 seeds. Its round trip had met a peak, and that to the secondary relay a trough a second later, so plans left the delay out. Both links are now probed together,
and the fast round trip must end within the slow one's excess and 250 ms of it, with under a quarter of that excess. None of 150 seeds fails. `TestSwingingDelayReplacesNoRelay`.

**A wake-up of 400 ms was missed** in 9 of 25 seeds, and requests were refused. The guess was a repeated acknowledgement. In fact the first wake-ups had raised the link's timeout, against which the next was not late.

| Attempt | Result |
|---|---|
| Round trips that a modem may have held do not enter the timeout | None of 150 seeds fails. But timeouts followed new jitter later, and `TestJitterThatKeepsOrderIsNoCongestion` had NO-GO in 3 of 160 further runs |
| Trials keep the timeout from before a wake-up, until a prompt answer | 3 of 60 seeds fail: another link's keepalive can make one answer prompt |
| Until a late answer shows a slow path (kept) | None of 100, and none of 244 runs with that jitter. `TestRepeatedShortWakeupsAreNoticed` |

With a wake-up of 1 s, 1 of 100 seeds still sends more keepalives than the test allows.

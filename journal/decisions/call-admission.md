# Admission of calls

## Problem

Control messages had budgets and no admission, so every overload ended as a timeout: [at a centre](../bugs/network/overload-at-a-centre-times-out.md), and for
[retries](../bugs/network/retries-unavailable-without-fault.md). Some of their bytes were in no budget of the link that they crossed, and [overflowed a field relay](../bugs/network/centre-copies-overflow-a-field-relay.md).

## Design

Whoever owns a budget says that it is running out **while some of the burst is left**. That rest carries the work in progress with no queue, and new work is refused where it starts.

| Budget | Signal | Who refuses |
|---|---|---|
| A centre's, for one member | Its own count: windows of 0.5 s for pings and 0.2 s for calls, a burst, and a backoff when its budget runs low | The centre. A call goes to the first member with room, so one initiator is no longer the limit |
| A station's, for replies to all centres | A backoff in its replies, below an eighth of the burst | The centre |
| A station's, for its rounds | Its own queue | The station |
| A relay's, for forwarding | A list in its advert, which other relays pass on to their members | Each station whose retry has a member there |

## A centre

Simulated on the virtual clock, without loss, for 20 s. Each cell has the admitted requests, the answers that were neither a decision nor `busy`, and the slowest `busy`.

| Stations, centres, link, requests a second | 5ae720cf | Windows alone | Smaller windows after a `busy` | **Windows and backoff** |
|---|---|---|---|---|
| 4, 1, 64 kbit/s, 5 | 90, 0, 3.7 s | 94, 0, 1.1 s | 86, 0, 0.6 s | 83, 0, 0 s |
| 4, 1, 64 kbit/s, 20 | 125, 151, 11.2 s | 93, 0, 1.3 s | 96, 0, 0.9 s | 78, 0, 0.5 s |
| 4, 2, 64 kbit/s, 20 | 68, 261, 8.7 s | 74, 0, 4.0 s | 71, 5, 8.4 s | 49, 0, 0.5 s |
| 2, 2, 256 kbit/s, 30 | 276, 253, 10.7 s | 256, 0, 2.5 s | 256, 0, 0.9 s | 186, 0, 0 s |
| 8, 2, 256 kbit/s, 30 | 218, 0, 7.2 s | 224, 0, 4.3 s | 212, 0, 1.2 s | 208, 0, 1.7 s |
| 4, 1, 64 kbit/s, 100 at once | 30, 30, 7.1 s | 11, 0, 0 s | 13, 0, 1.2 s | 13, 0, 0.7 s |

**Cost.** Where the members' budgets are the limit, a tenth to 40% fewer requests are admitted, and less than half of a long burst on 64 kbit/s. A backoff at an empty budget kept nearly all of them
(95, 91, 69, 245 and 213), but `busy` took up to 3.7 s again and alarms found no burst. At three eighths of the burst, 62, 59, 45, 171 and 210 were admitted.

**Why windows alone failed.** A window cannot be smaller than one call for each centre. With a full relay a station on 64 kbit/s may send about 250 bytes a second, so two replies and a report are already 3 s.
A reply that waits for 3 s expires.

**The backoff must count the queue.** On real processes, 8 of 750 requests still timed out, and some `busy` took 7 s. Callers that poll their decision make its reports urgent. The budget's debt never exceeds one packet,
so the backoff stayed near 1 s behind any queue. It now includes the queued bytes. Simulated with such callers, after the table above was measured:

| Stations, centres, link, requests a second | The budget alone | With the queue |
|---|---|---|
| 8, 2, 256 kbit/s, 30 | 248, 11, 8.0 s | 231, 0, 0.4 s |
| 4, 2, 128 kbit/s, 20 | 137, 7, 0 s | 93, 0, 0 s |

One later run still had 4 timeouts. A reply whose lane got a turn less often than every 3 s expired each time, because a repeated request found it queued and left its expiry alone. The repeat now renews it
(`TestQueuedReplyLastsWhileItsRequestIsRepeated`), and 45 runs of the second row had none. Those runs differ in the order of the callers; 20 of them admitted 74 to 94.

Leaving such reports at their priority while urgent messages wait admitted 251 and 92, but a `busy` took 3.1 s. It was not kept.

**Still there.** A ping to every member is most of an opening's frames. In the fifth row a few refusals of members still take over 0.9 s (`TestKnownIssueMembersRefusalThroughACentreIsLate`).

## Retries

Simulated: 20 stations, 225 retries in three seeds at 5 a second, beside decisions with the shortest deadline. Each cell has the admitted and the `unavailable` ones.

| Relays and links | Before | Later retransmissions alone | Refusals alone | **Both** |
|---|---|---|---|---|
| Field, 128 kbit/s | 84, 139 | 126, 99 | 43, 1 | 87, 0 |
| Field, 256 kbit/s | 133, 92 | 164, 61 | 68, 0 | 121, 0 |
| Wired, 64 kbit/s | 214, 11 | 223, 2 | 183, 0 | 213, 0 |
| Field, 1 Mbit/s, 450 at 10 a second | 450, 0 | 450, 0 | 372, 0 | 450, 0 |

Refusals alone halved the admitted retries, as an earlier attempt had. A count of the forwarded messages showed why: without any loss, 44% of the requests and 66% of the replies on 1 Mbit/s links were
copies. A message waits for a frame at each of six hops, which exceeds the 300 ms of a retransmission, and each hop repeats what it loses anyway. An urgent request between stations now allows for those waits.
The column of refusals alone had somewhat earlier thresholds than the final ones.

**Cost.** A request that a failed relay has swallowed is repeated after 0.5 to 1.2 s, and no longer after 0.3 s. Cancellations keep the short interval.

## GO rates

Simulated on the same seeds, with the fixes to the routes of [calls](../bugs/network/calls-lack-failover.md) and [plans](../bugs/network/plans-for-stations-without-wired-relays.md). The fleets and durations are
reduced, and each scenario has one seed, so a difference of half a point is within the noise. No run broke a promise.

| Scenario or family | 5ae720cf | After |
|---|---|---|
| `wired`, `storm-wired`, `storm-16s`: 400 stations, 20 s | 100% | 100% |
| `overload`: 200 stations, 30 s | 73.01% | 73.01% |
| `regional-storm`: 1,000 stations, 30 s | 86.42% | 86.30% |
| `hurricane`: 200 stations, 100 s | 87.96% | 87.46% |
| `extreme`, seeds 20001 to 20040 | 64.38% | 64.35% |
| `incident`, 20001 to 20016 | 93.59% | 93.83% |
| `faults`, 20001 to 20013 | | Each seed within 0.9 points, and 9 equal |
| `lossless` and `field`, 20001 to 20003 | | Equal |

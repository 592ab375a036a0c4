# Getting every decision to a control centre

Retransmission, probes and the pace of alarms have moved to [the RPC layer](rpc-layer.md).

## The problem

A centre needs each decision's result, every alarm, and when each member voted and switched, after an outage of either side.
The budget was 3% of the storm's bytes, about 1.3 kB for a decision of 22.5 members, and no decision may depend on a centre.

## Who reports

These were estimated on paper, at 52 bytes of overhead a datagram and 20% loss. Only the last was built.

| Option | Bytes a decision | Verdict |
|---|---|---|
| Each member sends a message for each decision | 3,700 | Headers alone exceed the budget |
| Only the initiator reports | 300 | No member's times, and nothing if the initiator is lost |
| Each member batches, through its relay | 1,600 | Two lossy hops with end-to-end retry cost 3.5 times the payload, all on the links that bind |
| Each member batches, on the direct path | 820 | Chosen |

An entry is about 16 bytes, since it is coded against the one before it. Only the initiator and alarms carry the spec.
Shortening the ID would have saved 4 bytes, and risked a collision in 90 days of history.

Simulated, 200 stations at 30 decisions a second for 120 s, `gonogo sim` with `fleet.centres` 0 and 1:

| Seed | kB a decision with no centre | With one | With one that is killed for 30 s | GO rate in all three |
|---|---|---|---|---|
| 2 | 64.07 | 65.04 | 65.45 | 100% |
| 3 | 64.07 | 64.91 | 65.31 | 100% |
| 4 | 65.66 | 66.34 | 66.59 | 100% |

Counting the feed's own messages gave 845 bytes a decision, heartbeats included. The difference between runs also holds
handshakes and chance. On real processes (190 stations, 75 s, one run each on a busy machine) it was larger: 69.6 kB with
no centre, 72.1 with a killed one, and 71.6 with 608 alarms, which took 111 ms at the median and 506 ms at most.
No record was missing in any of these runs.

## Where the position is kept

| Option | Verdict |
|---|---|
| A record stays unfinished until it is acknowledged | A centre's outage would grow every station's log, so decisions would depend on it |
| The station saves its position with each batch | Exact, but it changes the disk format, and cannot notice a centre that has lost its disk |
| The centre stores each station's position | Chosen. No disk write at a station, and a new or restored centre fills itself |

The position stays an hour behind, because a decision can reach a member that long after its creation. So a restarted
station repeats an hour of entries, about 9 kB on a normal day. A counter of stored reports shows either side that the
other has lost something. Entries merge in any order and any number of times, which a property test checks.

## Opening once

The member with the lowest ID always opens, so every repetition from either centre meets the same idempotency keys. Turning
to a second member would need agreement between the two, and gains nothing: GO needs the first one anyway. Two more cases
could still open a decision that the operator had been told was not open, or open it twice. A copy of a refused call may
arrive late, so stations remember replies and ignore old calls. A key may return with another group, and so another
initiator, so the centre binds each key to its request first.

A dead initiator first gave "the decision may be open" after 8 s, on real processes, although no call had reached it.

| Option | Verdict |
|---|---|
| Choose a member that answers, and bind the key to it at this centre | The other centre, or this one after a lost disk, may choose another. The key then opens two decisions that can both execute. Not built |
| Members refuse a second decision with the same key, whoever opened it | Keys are for each initiator, so two stations' `order-1` would collide. It also costs a disk lookup for each member of each decision. Not built |
| Ping the initiator, and send the open call only after its answer | Chosen. One more round trip. A dead or dark member is a refusal after 3.5 s |

Both centres then opened the same 100 keys at once, on real processes at 40% loss, while an initiator was killed, one was
isolated, one was cut from a centre, and a centre was killed. Each key gave one decision, and the centres' exports were equal.

The ping exposed that a cut between a centre and a member took over 7 s to be bypassed: 8 of 10 openings failed just after
one. Each end had to suspect the path by itself. A repeated call, and its reply, now also go through the member's relay, and
a relay uses its nearest neighbour. After that, 14 openings through members and 6 through relays all succeeded within 2 s.

## A full disk

Pebble ends the process when a write to its log fails, and a centre that is down can neither show an alarm nor cancel.

| Option | Verdict |
|---|---|
| Block writes that get ENOSPC until there is space | Alarms and cancellations would wait behind them. Not built |
| Drop reports with no alarm below a reserve | Stations would repeat them for ever, and their health would be dropped too. Not built |
| Below a reserve, acknowledgements tell stations to send only what is urgent | Chosen. It needs no new state, since a station already keeps what is undelivered |

On a 400 MB tmpfs with 15 MB free, an opening, a cancellation and an alarm worked, and the withheld decisions were there 20 s
after space was freed. With 0 bytes free the centre lived on its preallocated log through 240 openings. Started on that
disk, it waited for space, and logged 600 failed flushes a second until that log was limited. It then had all 240.
Pebble has no backoff, and its error callback holds the database's mutex, so the file system now delays the next table by a second.

## What failed

- **A centre with an empty disk lacked 19% of the records.** A rescan skipped decisions that had a newer entry queued, and
  that entry had no spec. The unit tests had saved each record only once. The audit in `sim` found it.
- **A restarted centre stayed unheard for 50 s.** Stations had backed off to one heartbeat in 15 s, and a new session took
  several. A centre now greets each station until it reports.
- **A cut or a restart was never noticed** once reports travelled as datagrams with no link acknowledgement. Two timeouts
  in a row now probe the path, at both ends, and the relays carry the reports meanwhile.
- **`uncertain` would have flickered as an alarm**, because the centre hears of it before the members have compared
  outcomes. It counts only once it has lasted.
- **On 50 machines, 8 of 15,139 decisions lacked an outcome at the centre.** Nothing was lost: the centre's host read it too
  early, once its own stations had delivered. After a storm a station's last entries do not fill a report, so they wait for the
  next heartbeat. Simulated with the same seed, the incomplete decisions were 2,079 at 5 s after the last deadline, 334 at 15 s,
  20 at 19 s and 0 at 21 s, and the real host had read after about 20 s. With 8 hosts on one machine the old audit showed 10 of
  282, and none once all hosts waited 60 s. The record now goes into the history, and `check` compares it with every host.
- **A restarted station raised `fleet_mismatch`.** Its first report left before the first read of its health, because two timers
  were due at the same instant.

## Alarms that ended before they arrived

The audit showed 1 of 86 alarms missing at one of two centres, and 1 of 43 in a second run on real processes. Both were `unsaved` for 0.4 s.
The outbox keeps one entry for each decision, so when the alarm's report was lost, its repeat held only the outcome. `unconfirmed` could go
the same way, and every other alarm waited for the station's disk. Queueing every entry would leave the outbox unbounded in an outage.
An entry now keeps a bit for each such alarm that it replaces, and alarms are taken from the events. Two centres then had 35 of 35 on real
processes with a slow disk, and 259 of 259 simulated.

One of the runs on several hosts had a `late_result` of 0.67 s, on a host whose syncs `strace` delayed by 450 ms. The checker accepts `unsaved`
there, and had seen none in time. In three repeats all 214 `unsaved` events were at most 72 ms late, as late as `execute`, which needs no disk.
The failing run's machine was overloaded, with an execution skew of 0.76 s, so the process had probably not been scheduled. Its history was not kept.

## Two centres

Each centre gets its own reports, so two cost twice as much as one, which was 3.0 to 3.2% of the storm's bytes. At 20% loss each report was
sent 1.56 times, and 1.25 would do: the other repeats followed a lost acknowledgement.

| Option | Verdict |
|---|---|
| Report to one centre, and replicate | Would halve it, and make each centre's record depend on the other. Not built |
| Longer reports | A report already fills the packet size that every path carries |
| A merged flag byte, or each acknowledgement twice | Estimated at 5% and 9% of the feed. Not built |
| An acknowledgement covers the 7 reports before it, and a full report waits for the next one's | Chosen. 3.16% became 2.71% at 160 simulated stations, and 400 gave 2.71%. A lost full report is repeated after up to 10 s in place of 2 s |

Deferring by a report's encoded length gave 1.46 sends in the unit test, since a queue that is full by its estimate encodes shorter. Deferring by the queue gives 1.25.

## A restart between an alarm's end and its delivery

The outbox's bit was in memory, so a station that restarted during a centre's outage sent only the completed record. Keeping the record
unfinished until delivery would make a station's log depend on a centre. Two spare bits of the record now say that it was `unsaved` or
`unconfirmed`. The second rides in the write that saves the alarm, and the first costs one more write after the stall. On real processes,
with the centre down during the alarm and all three members killed after its end, the centre then raised and counted it once.

## New records behind old ones

A restarted station reports its last hour again, oldest first, at 400 bytes a second. The few records that the centre really lacked came
last. After an outage of the centre, new records also queued behind the 4,096 that had waited.

Scanning newest first was the obvious fix, and was not built. IDs sort by creation, so a decision that was scheduled long ahead still comes
last, and the stored position could not advance during a replay of many hours. A first pass now selects, at the speed of the disk, the
decisions that ended since a minute before the last report. Entries that waited for an outage move to the backlog.

That alone failed its test: a lost report's entries went to the end of the backlog. They now go before it.

| Time until the record is stored; virtual time, 20% loss, three seeds | Before | After |
|---|---|---|
| Saved just before a restart, behind 11,600 others | 546 to 558 s | 5 to 6 s |
| Saved a minute after the centre's return, behind 6,000 others | 114 to 124 s | 1 to 2 s |

## The cost at full size

The limit is 2% of the storm's bytes for each centre. Simulated, `gonogo sim storm-16s --seed 301 --set fleet.centres=N`, one run each:

| Centres | MB | Added for each centre | GO rate | Missing records |
|---|---|---|---|---|
| 0 | 1,305.2 | | 99.82% | |
| 1 | 1,330.2 | 1.92% | 99.85% | 0 of 405,272 |
| 2 | 1,349.8 | 1.71% | 99.81% | 0 at either |

These overstate the feed: a run with a centre lasts 25 s longer, until the last reports arrive, and keepalives go on meanwhile. Extending the
run with no centre by 6.4 s added 1.9 MB. At that rate the 25 s are 7.3 MB, which leaves 1.4% for each centre in both runs.

## Greetings that nobody answers

A centre that started with 20,000 unreachable stations repeated a handshake with each. Half of its CPU time was in sending those, and a fifth in the garbage collector.
It now stops greeting once 2,048 stations have not answered, which changes nothing in a fleet of 2,000. The others find it with their next heartbeat.

| One real process on a loaded host, three runs of each side by side | CPU time in the first 120 s |
|---|---|
| Greet every station | 71, 72 and 75 s |
| At most 2,048 unanswered | 23, 23 and 24 s |

What remains is about 0.15 cores while all are silent, mostly for comparing 20,000 open alarms with the saved ones twice a second. That was left as it is.

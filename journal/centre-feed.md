# Getting every decision to a control centre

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

## What failed

- **A centre with an empty disk lacked 19% of the records.** A rescan skipped decisions that had a newer entry queued, and
  that entry had no spec. The unit tests had saved each record only once. The audit in `sim` found it.
- **A restarted centre stayed unheard for 50 s.** Stations had backed off to one heartbeat in 15 s, and a new session took
  several. A centre now greets each station until it reports.
- **A cut or a restart was never noticed** once reports travelled as datagrams with no link acknowledgement. Two timeouts
  in a row now probe the path, at both ends, and the relays carry the reports meanwhile.
- **`uncertain` would have flickered as an alarm**, because the centre hears of it before the members have compared
  outcomes. It counts only once it has lasted.

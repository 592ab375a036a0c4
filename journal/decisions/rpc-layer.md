# One layer for control messages

## Problem

Ten components repeated their own messages, each with its own IDs, backoff and limit. Urgent messages had no budget at all, so a centre's questions about hundreds of
orders [gave admitted decisions NO-GO](../bugs/network/alarm-flood-gives-no-go.md) without loss. A message over the budget was dropped, and its sender learned that only from a timeout.

## The endpoint

| Question | Chosen | Not built |
|---|---|---|
| Where messages wait | In the endpoint. The network takes a packet when its budget allows, so a message can still be batched, changed or cancelled | Sending at once and dropping over the budget, which spends the retransmissions on the station's own limit |
| State at a receiver | None: each copy is delivered, and a request is a value that a handler can answer after its sync. Only calls marked at most once are cached | Suppressing every duplicate, which needs a timeout for handlers that never reply |
| Request IDs | 40 bits from a random start, in full once in a packet | A counter from zero. A reply to a previous process could then complete a round of an action |
| A changed request | A new call, or `SetBody` where a reply to any version will do | A callback that builds the body when it leaves |
| Quorums | The caller judges the replies. A call can only end at the first one | Rules for majorities were built and deleted unused: the quorum of an action depends on the replies' contents |
| Round trips | A timed call gives each transmission its own ID | An attempt number of a few bits, which could wrap and understate the round trip |

## Budgets

Simulated, without loss: 12 stations and two centres, 300 orders that fail together, and then 60 requests with the shortest deadline in each of 5 runs. The table has NO-GO among the admitted.

| Added load | Urgent messages exempt | Every message in a budget |
|---|---|---|
| Urgent questions about all orders, towers of 400 kbit/s | 74 of 262 | 0 of 297 |
| The same to one station, links of 128 kbit/s | 25 of 252 | 0 of 292 |
| Urgent requests between all stations, towers of 400 kbit/s | 20 of 203 | 1 of 292; with the peak limit 0 of 300, and 0 of 599 on ten more seeds |
| The same, links of 128 kbit/s | 0 of 139 | 0 of 275 |
| The questions of the first row at normal priority | 0 of 300 | 0 of 298 |

Only the figures that name the peak limit were measured with it. The last row shows that priority alone fixes the reported case. The budget fixes the kind.

The ledger has always left 5% unreserved. Reserving 10% for control would have cost every overloaded relay capacity for traffic that is rare, so the share follows the ledger instead: 5%, or 10 to
40% while the relay reports spare capacity. An idle link carries no such report, so a station whose packets wait asks for one.

## What failed

- **A burst for each station is no share.** With 7 kB each, all stations of a narrow tower spent theirs at once, and one decision was still late. A burst now leaves at 40% of the station's part of the tower at most.
- **Time checks in the urgent budget** left 45 executions absent after a pause with 150 decisions due, at 10% loss. They keep a member from switching late, so they got a priority of their own, limited only by the station's rate.
  So the claim is not absolute: for some seconds after a pause, they can take capacity from other decisions.
- **Urgent repeats to a dead centre** used up the burst on links of 32 kbit/s, and delayed alarms to the other centre. They are normal now.
- **Only a matched reply opened the window of bulk requests.** A lookup cancels its other requests at the first answer, so the next packet to those peers waited 0.5 to 0.75 s. Any reply opens it now. A recovered member
  then told the others of its missed execution after 1.3 s on average and 2.65 s at worst (20 seeds), against 1.7 and 3.1 s, and 2.4 and 2.55 s before the endpoint.
- **The source did not shrink by the expected 600 lines.** Moving recovery and the feed removed under 100, and the endpoint has about 1,000. What looked like retransmission was mostly policy that stays: whom to ask next,
  how fast to sweep a fleet, when a report is worth its header. The history check even sends each request once, because 2,000 silent nodes must share one pace.

## Cost

Simulated `wire_bytes_per_decision`, before and after moving recovery and the feed. The GO rates differ by at most half a point.

| Scenario | Seeds | Before | After |
|---|---|---|---|
| 120 stations, no loss, no centre | 1 to 16 | 44,103 | 44,166 |
| `small` for 60 s, two centres | 101 to 106 | 77,704 | 77,897 |
| `crashes`, two centres | 201 to 206 | 49,743 | 50,177 |
| `mixed-faults`, two centres | 201 to 206 | 52,950 | 54,178 |

A report has 6 bytes more, since it keeps its sequence number beside the request ID: the acknowledgement that [covers seven earlier reports](centre-feed.md#two-centres) needs it. An envelope has 3 fewer on
a direct path, and a recovery answer omits its decision's ID. In `mixed-faults` stations send about 10% more control packets and probes, whose cause was not traced further.

## Cancellations are critical

With all urgent messages in one budget, a cancellation waited behind reads and retries, and could miss `commit_at`. On 20 real stations at 10 actions a second with no fault, 4 of 97, 6 of 92 and 1 timed
out in three runs, and the median rose from 0.3 to 1.0 s. A cancellation's round now has the critical priority: none timed out in three runs. Raising the urgent share was not tried, since it is what keeps
a flood from costing GO. A flood of cancellations can now take a station's whole rate, as it could before any budget; that was not measured.

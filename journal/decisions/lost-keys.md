# Decisions and idempotency keys after a lost disk

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](station-actions.md).

## Problem

An initiator on an empty disk asked its 8 neighbours for a decision, and stayed `unknown` if no member was among them.
Its idempotency keys were stored only on that disk, so a repeated request executed the action twice. The Go client sends a
key with every request, and every station's first boot is an empty disk, so whatever is added is paid by every decision.

## Finding the decision

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| A member's ID inside the decision ID | Takes 3 of its 6 free bytes, and fails when that member is down or lost too |
| Ask the fleet, nearest first, 8 at a time | Chosen. It costs nothing until it is needed, and ends at the first member |

## Stopping the repeat

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| The key in the spec | Up to 128 bytes in every offer |
| Ask all members before every keyed request, for the retention period after a loss | A round trip for every decision of a new fleet, and a dark member stalls the call. A rollback in place shows no loss at all |
| A digest of the key in place of the ID's random bytes, and members refuse a second decision with it | Chosen: no bytes, one index read per YES, and it does not depend on the initiator knowing of its loss |
| The same, with the initiator's uptime in the spec, to tell a refused attempt from a lost one | 3 to 5 bytes. Not needed: a member cancels an earlier attempt in which it has made no claim |

The refusal alone would answer a repeat with NO-GO although the action ran. So a station with signs of an earlier disk also asks
3 members first. The signs are a record older than the loss, or a neighbour that has seen another loss time, has listed a
decision, or is much older. A wrong guess there costs a round trip or a `duplicate`, never a second execution.

The digest has 47 bits. Among 50,000 decisions of one initiator at one member, a new key matches by chance once in 3 billion
requests, and the result is a NO.

## Claims after a restart

Members used to infer `all_no_go` from any closed level below K-1, also from an abstention. A log rolled back in place makes
that level false, and the wrong claim could spread to a member at K-1 while another had GO. Now only a member that ran
until it closed draws that conclusion, and the others take it from its group field.

## Reads

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| Wait 5 ms for a read under the lock, and keep a late result | Still waits during a stall, and the kept result goes stale |
| The caller reads before it takes the lock | Does not cover peers' requests, and the record can change in between |
| Reads in the writer's queue | Ordered by construction, but a scan would delay levels |
| A read is an output, its completion an input, and the call is repeated | Chosen. Each batch discards the results that it could change |

Joining a decision must not wait, so the IDs around the present are kept in memory, and read again only after a step of the clock.

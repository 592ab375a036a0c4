# An action switches at most once

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](station-actions.md).

## Problem

Members recognized only one initiator's idempotency key, and only the initiator checked `retry_of`, against one decision. On real
processes (4 stations and 2 centres on loopback), counting the decisions that were executed:

| Case | 0.2.0 | Now |
|---|---|---|
| One NO-GO retried at once at 3 stations and 2 centres, 20 times | 5 each | 1 each, also at 20% loss |
| One key at both centres at once, one of them without the lowest member, 20 times | 2 each | 1 each, also at 20% loss |
| The initiator loses its disk, the key is repeated during a cut, and the `duplicate` is retried | 2 | 1 |
| The initiator is down, and the key is repeated at the second centre without it | 2 | 1 |

## The identity on the wire

Invitations limit the network. The options were compared by counting bits, and only the chosen one was built.

| Option | First attempt | Verdict |
|---|---|---|
| An action ID in every spec | 9 bytes | Paid by every decision |
| A retry inherits the last 6 bytes of the ID | None | The retry's own key is lost, and a hash with the station in it matches no stored ID |
| A bit of the ID for a centre's key | None | Stored digests use all 47 bits, so half of them would read as a centre's |
| The tail of the ID is the tag, and the retry bit announces the exceptions | None; 1 bit from a centre | Chosen |

The simulated scenario `small` sends 59,762.4 bytes a decision before and after.

## Which attempts conflict

My first plan was one tag for each decision. It misses a retry's own key at a second centre, and the stored retries of 0.2.0, which
name only their predecessor. So a decision has up to three tags, and a member follows them transitively. A first attempt still costs one index read.

A stored decision of 0.2.0 does not tell its members that a centre requested it. Those centres always asked the lowest member, so such a
decision counts for both that member's key and the centres' key. A wrong guess costs a `conflict`. Adding those tags to the index takes 4.2 s
for a million records that all need it. A centre stores a digest of each call's encoding, so new request fields are behind a flag.

A retry proves that its predecessor switched nothing. A member that is still uncertain about it therefore needs no round trip.

## Two open attempts

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| Each member keeps its first YES | Each attempt holds some members, and both time out |
| The earlier one wins | A refused attempt, or one whose initiator has died, blocks its own replacement |
| The later one wins while the earlier can be cancelled, and an initiator opens none beside one that it knows | Chosen. Exactly one switched in all 80 races above |

A YES that waits for a proof returns at once. Blocking the call could hold a single-threaded controller past another decision's `execute`.

With the members' test removed and the initiator's kept, 17 of the 60 seeds of `TestRandomAttemptsAndFaultsSwitchAtMostOnce` have GO in two attempts or more.

## The centre

Any member can now open, so the centre pings all of them and prefers the lowest ID for 0.9 s. With that member paused, the opening
call took 0.95 s, and the decision executed after the member resumed.

I first meant to forget the centre's stored decision for a key when it was a NO-GO. A member that never received that decision would then
open a cancelled order again. The centre sends a lookup instead, which opens nothing.

## What counts as a proof

Directed trials on real processes switched an action twice in three ways, each in 2 of 2 runs:

| Trial | Wrong assumption | Change |
|---|---|---|
| One member misses `execute`. The other executes late after a machine pause, and its equipment is slow | `missed` proves that a member has not switched | Only a `failed` result or an outcome other than GO does |
| Both miss it. A crew switches one and reports that, and the other opens a retry | The same. The result also never left its station, because the group had acknowledged `missed` | A new result needs a new acknowledgement |
| All clocks step 1,024 weeks forward, and a centre's key is repeated | A record that looks expired may be ignored | Any record on disk counts |

Letting only the member that switched veto the retry would keep more retries possible, but a retry can leave that member out.

A refused `switched`, from a second controller after `failed`, left only a log line, so a retry could follow it. The record now keeps the
conflict, and that member votes NO. Changing `confirmation` instead would have broken its finality, on which controllers release interlocks.

# Resolving an incident

## Problem

After a failed breaker the controllers keep their interlocks, and so veto the reversal. `acknowledge` reached no station, and a dead
station's result could be entered only at that station.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Send `acknowledge` to the members | Operators acknowledge to silence an alarm before anyone has seen the equipment. Releasing interlocks then is unsafe |
| Let the centre report a result for a member | It would pass for the controller's, turn the group `completed`, and collide with the real result if the station returns |
| Spread it among the members, like results | Members stop asking once they know enough, so it needs a new exchange. The centre already reaches each station, through relays too |
| A separate, immutable resolution that the centre delivers to each member | Chosen |

## Rules that followed

- **Every member needs a known position.** Otherwise the interlocks are released around equipment that nobody has seen.
- **The resolution lists the failures that the operator knew of.** The first design closed the alarms that were open when it arrived. That
  depends on the order of reports: a second centre, or one that replays after a disk loss, would close alarms that nobody saw, or reopen
  those that were dealt with. With the list, every node derives the same alarms from the same facts, and a returning station that
  contradicts a manual `switched` raises a new one.
- **The earliest resolution wins,** so two centres need no agreement.
- **The member's own entry is the receipt.** It reaches both centres and is replayed like any other, so a centre with an empty disk gets the
  resolution back and goes on delivering it. Silent stations are skipped, so a dead one costs no traffic.

On real processes at 20% loss, in one run: `resolve` returned in 0.43 s with two members served, and the third had its event 0.3 s after its restart.

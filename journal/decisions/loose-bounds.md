# Bounds on cells and the catalogue, and an undecodable summary

A reading of the code ([structure](structure.md)) found these. Each was confirmed by a test of its package, and none on real processes.

## Cells that frames start

A frame for an unknown cell starts it, because its sender may have a newer fleet file. One station could so start 8,192 cells, and a cell that was assigned afterwards
did not start. Now an assigned cell always starts, and one station's frames start at most 64 between two fleet changes. A cell node's frames have only the total limit,
since it speaks for many members. Refusing every unassigned cell would have been simpler, but a fleet file that spreads would then cut off the stations that have it first.

**Removal** has since been built, with an epoch in the high bits of each stream's counter. It costs nothing until a removed cell returns, and then about 12 bytes in each of its frames.
A station can now create one stream for each cell and 64 more, in place of 131,072. Two wired relays have a replay window of 16,384 datagrams, in place of 1,024. What follows is why removal was first left open.

**Removal was open.** A fleet change that replaces an anchor or moves a region leaves its old cell behind until a restart. A peer resets its links only when the
session shows a new process. If a removed cell returned, by a frame or by a later fleet file, its peers would continue their links against empty state, and could take
a handle for another decision's. A tombstone does not help, since removing a wired relay again assigns the same IDs. Removal needs a generation for each cell on the wire.

## The catalogue

The limit was 2,500 items for each station, so 50 million for 20,000 stations. The total is now 2 million. That figure is an estimate of 100 for each station, and its memory has not been measured.

Dropping items silently could leave one group of a text that has two. So a station that does not fit loses its whole set, and gets one action with an empty text in its place.
The existing code stores, indexes and replaces that marker, so it outlasts a restart with no change of format. While any station of the fleet has it, no group is filled in.
The centre asks for the set again only when the largest set would fit, since asking at once would keep the station sending for ever.
A station that has left the fleet file still counts towards the total.

## An undecodable summary

It failed every transaction that touched it: the group commit of opening calls, and equally a batch of reports. A summary in a damaged table already
counted as absent for that reason, and an undecodable one now does too. The next report of its decision replaces it. Until then, a read of it still fails.

# A station that had dropped a damaged block denied a switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of ea77f21. With the other member of a pair down, the rerun of a switched step exited with 3, and its retry switched again.

**Cause.** A small table is one block, which holds the records together with their index entries. Only a read by ID consulted the lost range, so the key looked unused and the station counted itself as a quorum.

**Fix.** Each read of the archive also reports the end of the lost ranges. Until that has expired, the station's lack of a key or an attempt proves as little as on a replaced disk.
Failing every such read instead would refuse all work for 90 days, and declaring the disk lost would skip the saved GOs that it still has.

**Cost.** For that time each opening call with a new key first asks the members, for up to 1 s.

**Test.** `TestStationThatDroppedABlockAsksTheMembersForAKey`.

# A restart made a station forget that its disk was replaced

**Found by.** An independent model's test of ea77f21.

**Symptom.** The initiator of a pair lost its disk while the other member was down. The rerun of a switched step rightly exited with 12. After a restart more
than 10 minutes later it exited with 3, and the retry switched the station again.

**Cause.** An empty disk looks like a first boot, and only other stations can show that it is not. Their answer was kept in memory, and is asked for only in the first 10 minutes.

**Fix.** The log holds a `DiskOrigin` beside the time of the loss: unknown, first boot or replacement. It uses two free bits of a change's flags, so every earlier log reads as unknown.

Neighbours also suspect a station that is merely new in an old fleet. Saving that suspicion would leave a group of such stations unable to deny any action
with one member down, for the whole retention period. So a suspicion is saved as a first boot once every centre has answered that it holds no earlier decision of the station.
For that a centre now looks at its whole history, not only the last 70 minutes.

**Cost.** One or two more writes after a first boot. In a fleet with no centre, a station that is added later counts as replaced for `retention_days`, also after a restart: a denial then needs one older member, or all members.

**Tests.** `TestReplacedDiskIsRememberedAfterARestart`, `TestNewStationInAnOldFleetIsNotRememberedAsReplaced`, `TestDiskOriginIsKeptUntilTheNextLostBefore`.

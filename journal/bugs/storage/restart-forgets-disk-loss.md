# A restart made a station forget that its disk was replaced

**Found by.** An independent model's test of ea77f21.

**Symptom.** The initiator of a pair lost its disk while the other member was down. The rerun of a switched step rightly exited with 12. After a restart more
than 10 minutes later it exited with 3, and the retry switched the station again.

**Cause.** An empty disk looks like a first boot, and only other stations can show that it is not. Their answer was kept in memory, and is asked for only in the first 10 minutes.

**Fix.** The log holds a `DiskOrigin` beside the time of the loss: unknown, first boot or replacement. It uses two free bits of a change's flags, so every earlier log reads as unknown.

A centre now looks for an earlier decision of the station in its whole history, not only the last 70 minutes.

**Failed attempt.** Neighbours also suspect a station that is merely new in an old fleet. So a suspicion was saved as a first boot once every centre had answered that it holds no
earlier decision of the station. An independent model's test of c5b4405 stopped the centre during the step, or emptied its disk, and the station switched twice. Absence at a centre proves nothing.

**Cost.** One more write after a first boot. A station that is added to a running fleet counts as replaced for `retention_days`, now also after a restart. In a group of only such stations with one member silent,
a request with a key gets `timeout` on the first day, and later its NO-GO exits with 13. The retry without that member works.

**Tests.** `TestActionScripts/replaced_disk/a_replaced_disk_is_remembered`, `TestActionScripts/replaced_disk/centres_without`, `TestActionScripts/replaced_disk/stations_that_are_new`, `TestDiskOriginIsKeptUntilTheNextLostBefore`.

**Why a new station stays suspect.** In run A a station is added, and starts on an empty disk. In run B it was added earlier, switched with one partner while the centres were down and its neighbours still had the old fleet file, and then lost its disk.
With that partner down, every node that answers has the same state in both. Denying the key would switch twice in B, so A gets `timeout` too. A group with one older member that answers is not affected.

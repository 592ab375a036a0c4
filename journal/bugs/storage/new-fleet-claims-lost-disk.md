# A new fleet said that it had lost its disks

**Found by.** Two independent models' tests of ea77f21.

**Symptom.** After its stations were restarted within 10 minutes of their first start, a fleet opened no keyed request with a dead member: exit code 12, "the station has lost its disk".

**Cause.** Such a restart repeats the catch-up, and a neighbour that has restarted too suspects an earlier disk.

**Failed attempt.** The neighbour suspected one only if its own restart preceded the loss. That compares two wall clocks, and with slow clocks two seeds of
`TestRandomDiskLossInTowerWithSlowClocksNeverVotesAgain` voted twice.

**Fix.** The first answers are [saved](restart-forgets-disk-loss.md). A station that has saved a first boot takes only a listed decision, or a centre's word, as evidence afterwards.

**Cost.** None beyond that write.

**Test.** `TestActionScripts/replaced_disk/restarts_of_a_new_fleet`.

**After a lookup.** An independent model's test of dbb088a got the same answer from a station that had found a missed decision by its key. It then lists that member's decisions, and took the suspicion of a restarted member for a first answer.
That now counts only if the decision predates the station's disk. From reading, the neighbour that replaces a silent station of the sweep had the same effect. Test: `TestActionScripts/replaced_disk/the_lookup`.

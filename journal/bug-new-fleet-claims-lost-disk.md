# A new fleet said that it had lost its disks

**Found by.** Two independent models' tests of ea77f21.

**Symptom.** After its stations were restarted within 10 minutes of their first start, a fleet opened no keyed request with a dead member: exit code 12, "the station has lost its disk".

**Cause.** Such a restart repeats the catch-up, and a neighbour that has restarted too suspects an earlier disk.

**Failed attempt.** The neighbour suspected one only if its own restart preceded the loss. That compares two wall clocks, and with slow clocks two seeds of
`TestRandomDiskLossInTowerWithSlowClocksNeverVotesAgain` voted twice.

**Fix.** The first answers are [saved](bug-restart-forgets-disk-loss.md). A station that has saved a first boot takes only a listed decision, or a centre's word, as evidence afterwards.

**Cost.** None beyond that write.

**Test.** `TestRestartsOfANewFleetAreNoDiskLoss`.

# An upgraded controller took released interlocks again

**Found by.** An independent model's test of 6799bc9. A regression of that commit.

**Symptom.** After an upgrade from 74edac2 with its present `state.json`, the controller took interlocks that `release` had freed in the last 25 hours, and vetoed every action on those devices.

**Cause.** The file had `rebuilt_at` from its first start and no `last_proposal_at`, so it passed for [a copy from that time](restored-state-file-lacks-interlock.md).

**Fix.** Only a file with `last_proposal_at` is compared with the station's decisions. A rebuild sets that key too. A real copy takes no interlock whose device a later GO has used.

**Cost.** An old copy of an earlier build's file is not recognised. A real copy still takes the interlock of an alarm that was released after it was made and had no GO since, which vetoes until the next `release`.

**Test.** `TestStateFileOfAnEarlierVersionIsNotTakenForAnOldCopy`, `TestRebuiltStateFileCoversTheTimeOfItsRebuild`, `TestRestoredStateFileTakesNoInterlockThatALaterGoHasUsed`.

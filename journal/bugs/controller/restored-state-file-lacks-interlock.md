# A restored `state.json` lacked the interlock of an open alarm

**Found by.** An independent model's test of 74edac2.

**Symptom.** After a `failed`, each member's `state.json` was replaced by an earlier copy. The controllers operated the devices again while the incident was unresolved. With the file deleted they vetoed.

**Cause.** Only a missing file was rebuilt from the station's decisions.

**Fix.** The file has the latest `created_at` of its proposals, which is on disk before each yes. At the start, the controller lists the later decisions, and takes the interlocks of the unsettled ones that may have switched. The present file has no such decision, so a restart undoes no `release`.

**Attempts and alternatives.** Listing inside the first review also passed, but a list that hangs would then delay every round of checks. It has its own task, for which only votes wait.

**Cost.** One optional key, and one list at each start. A copy from before this key existed is not recognised. Nor is a decision that was created before the copy's last proposal, and voted on after the copy was made.

**Test.** `TestRestoredStateFileGetsTheInterlockOfALaterAlarmOnce`, `TestYesFollowsTheRecordOfItsProposal`.

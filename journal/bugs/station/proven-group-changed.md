# A proven `group` changed under disk faults

**Found by.** An independent model's test of f96d07f.

**Symptom.** `all_go` became `uncertain`, twice in one run under load. Those two cases were not traced.

**Cause.** Two paths showed the group before its write, so that a crash took it back: a live member, and the reconciler when it showed an alarm on a faulty disk.

**Fix.** Both show a unanimous group only from the disk. `split` is an alarm, and is still shown after 0.5 s on a faulty disk.

**Attempts and alternatives.** None.

**Cost.** `reconciled` waits for the disk.

**Test.** `TestAlarmOnAFaultyDiskShowsNoUnsavedUnanimousGroup`, `TestCrashJustAfterEventKeepsWhatItShowed`.

**A random test of the fix.** `TestRandomDiskFaultsAndCrashesChangeNoFinalFact` polls every member across stalls, full disks, outages, crashes and reboots. No unanimous group changed, but `completed` became `pending`.
The reconciler showed it unsaved, together with a `time_unverified` that had waited 0.5 s for the disk. It now leaves `completed` out of that view.

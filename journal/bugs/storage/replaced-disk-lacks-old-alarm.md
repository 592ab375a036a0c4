# After a disk replacement, a device under an older alarm was operated

**Found by.** An independent model's test of dbb088a, on real processes.

**Symptom.** A decision failed, and 20 minutes later a member started on an empty disk. Its controller took no interlock, and operated the device. After the documented repair of a damaged log the station likewise stopped counting its alarm.

**Cause.** The catch-up listed only decisions whose deadline was at most 10 minutes old. Replacing a disk takes longer.

**Fix.** Members and centres also list the older decisions that have an open alarm. The last page of the recent decisions points back to the oldest of those, so they delay no recent one.
The format is the same: an earlier build takes such a page for the end, and never sends one.
A centre at first left out the alarms that an operator had acknowledged, as an independent model showed. An acknowledgement releases no interlock, so it lists those of the last 24 h too.

A longer window was rejected. A day is about 14,000 decisions for each station, and every station of the fleet would scan its own for them.

**Cost.** No further message where no old alarm is open. Otherwise one page for each 24 alarms, and at a centre one for each 256 of the fleet's. An alarm that `release` had freed without a resolution takes its interlock again.

**Tests.** `TestReplacedDiskGetsEveryOpenAlarmBack`, `TestActionScripts/replaced_disk/a_centre_returns`.

Older decisions without an alarm return only by `get`. [Lists and exports say so](export-at-replaced-disk-lacks-decisions.md).

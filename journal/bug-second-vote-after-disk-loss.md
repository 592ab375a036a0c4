# A lost disk with slow clocks voted again

**Found by.** The project's own documents admitted it, and an independent model listed it.

**Symptom.** Simulated: a tower rebooted 10 s slow, and its member with an empty disk got `proposed` again in 3 of 140 runs.

**Cause.** Only the wall clock dated the decision against the start, and the tower's clocks confirmed each other.

**Fix.** A station with a replaced disk joins another tower's decision only after a station of another tower has agreed with its clock. A neighbour that has
restarted on its own disk now also shows that the fleet is not new. The tests of an unnoticed disk loss therefore give the neighbours new disks.

**Still open.** A tower that loses all its disks looks like a first boot (`TestKnownIssueTowerWithEmptyDisksAndSlowClocksVotesAgain`). Making the check at every first boot would close that, and was not tried.

**Cost.** One round trip after a disk replacement. Not measured. **Test.** `TestRandomDiskLossInTowerWithSlowClocksNeverVotesAgain`.

# A lost disk with slow clocks voted again

**Found by.** The project's own documents admitted it, and an independent model listed it.

**Symptom.** Simulated: a tower rebooted 10 s slow, and its member with an empty disk got `proposed` again in 3 of 140 runs.

**Cause.** Only the wall clock dated the decision against the start, and the tower's clocks confirmed each other.

**Fix.** A station with a replaced disk asks the initiator for a decision's age, until a station of another tower has agreed with its clock. A neighbour that has
restarted on its own disk now also shows that the fleet is not new. The tests of an unnoticed disk loss therefore give the neighbours new disks.

**What was left, and its fix.**

- A tower that lost all its disks looked like a first boot, and made no check (8 of 980 simulated runs). Nor did a station that joined before a neighbour's answer showed its earlier disk (3 of 1,400).
  Such a station now asks if the decision is dated in its future. A check at every first boot [was undone](../network/first-start-ignores-other-towers.md).
- A random test then stepped all clocks back, and a relay repeated an unacknowledged invitation (5 of 280). No clock can show that, but the initiator's timers can. The station now holds such an invitation
  until the initiator has given its age. Asking in every new fleet would delay its first decisions, so that needs an earlier disk or a peer whose clock has stepped.

- That question missed a tower that stayed cut off until its slow clocks had passed the decision's creation time. An invitation from the future now leaves a lasting doubt (1 of 2,100 random runs failed without it).
  If none arrives that early, only the relay can tell, by the clock of the station that brings the offer. Its first frame precedes any sample, so the relay withholds the spec until it has one.
- That check ran only at a relay with a new disk. An independent model's test on real processes left the tower's relay down: a relay of the other tower, with its disk, invited the member,
  which replaced its confirmed NO by YES. The relay then vetoed for the clock offset, so nothing switched. The member now makes the same check against the relay that invites it, and asks the initiator if it fails.
  Without a sample of that relay's clock it probes the relay, and asks the initiator after 1 s.

**Cost.** A new station that a relay of another tower invites before any clock sample sends one probe, and joins one round trip later. A new relay that takes over a running decision from another tower may invite one round trip later. One exchange with another tower after a disk replacement. One round trip to the initiator before a vote, while the clocks are in doubt and the station has run for less than the decision's deadline.

**Tests.** `TestRandomDiskLossInTowerWithSlowClocksNeverVotesAgain`, `TestRandomLossOfAllDisksInTowerWithSlowClocksNeverVotesAgain`, `TestRandomDiskLossAfterStepOfAllClocksNeverVotesAgain`, `TestReplacedDiskJoinsANewDecisionAtOnce`,
`TestRandomLossOfAllDisksInCutTowerWithSlowClocksNeverVotesAgain`, `TestTowerThatIsCutUntilItsSlowClocksCatchUpNeverVotesAgain`,
`TestCutTowerWhoseRelaysStayDownNeverVotesAgain`, `TestNewStationJoinsThroughARelayOfAnotherTower`, `TestInvitationWaitsForASampleOfTheRelaysClock`.

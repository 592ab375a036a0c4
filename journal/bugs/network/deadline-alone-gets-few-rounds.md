# A deadline alone got a sixth of the rounds

**Found by.** An independent model's test of 53c897a.

**Symptom.** On fast idle links a deadline of 2.8 s got 10 rounds in place of 62, and `nearest` was 0.65 s later than a deadline that worked.

**Cause.** The fix for [false `busy` answers](busy-late-or-on-idle-fleet.md) gave the proposal 0.9 s in every plan with a free parameter, and took that time from the levels.

**Fix.** Only a free deadline gets it. A given deadline, and the search for the nearest one, keep the earlier share.

**Cost.** A short given deadline on fast links can still meet `busy` after a relay's stall, since it has no time to wait.

**Test.** `TestGivenDeadlineLosesNoRoundsToTheProposalTime`.

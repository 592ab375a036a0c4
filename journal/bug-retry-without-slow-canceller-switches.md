# A retry without the canceller switches if that member's tower was slow

A reading of the [slow tower's fix](bug-retry-survives-cancel-in-slow-tower.md) suggested it, and an independent model's test showed it on real processes. 74edac2 has it too.

- **Symptom:** All clocks of one tower were 20 s behind. A station of another tower opened a retry that left out the slow member, and was cut off. `cancel` exited with 0 at the slow member, which then stopped. The clocks were corrected, the link returned, and the retry switched. With right clocks it ended as `cancelled`.
- **Cause:** The other members save the canceller's early time. A member moves a cancellation only by a correction of its own clock, so only the canceller could have ended the retry.
- **Fix to try:** A member that saves a cancellation for the quorum answers with its own time, and the canceller repeats the cancellation with a later one, as a centre does.
- **Test:** `TestKnownIssueRetryWithoutAStoppedCancellerInASlowTowerSwitches` in `internal/centre`.

# A retry without the canceller switched if that member's tower was slow

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

A reading of the [slow tower's fix](retry-survives-cancel-in-slow-tower.md) suggested it, and an independent model's test showed it on real processes. 74edac2 has it too.

- **Symptom:** All clocks of one tower were 20 s behind. A station of another tower opened a retry that left out the slow member, and was cut off. `cancel` exited with 0 at the slow member, which then stopped. The clocks were corrected, the link returned, and the retry switched. With right clocks it ended as `cancelled`.
- **Cause:** The other members save the canceller's early time. A member moves a cancellation only by a correction of its own clock, so only the canceller could have ended the retry.
- **Fix:** A member that saves a cancellation for the quorum answers with its own time if that is over `max_clock_error` later. The canceller subtracts the duration of its inquiry, so that a delay does not look like a clock error. If the difference remains, it cancels again with the member's time, as a centre does, and succeeds only after that round. The first cancellation stays, so nothing is covered less.
- **Rejected, by reasoning:** If each member dated the cancellation itself, their digests would differ after a mere delay, and end an ordinary retry.
- **Earlier versions:** The time is in a field that an answer already has, and that 74edac2 decodes and ignores. The fix needs the canceller and the answering members upgraded.
- **Cost:** A second round for `cancel` while clocks differ by over `max_clock_error`. A member whose clock is ahead now dates the cancellation as a centre that is ahead does: a station that missed it cannot retry until that time.
- **Tests:** `TestCancellationOfAStoppedMemberInASlowTowerCoversAnEarlierRetry` and `TestRetryAfterACancellationWithAWrongClockSwitches` in `internal/centre`.

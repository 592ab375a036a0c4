# A retry switched after a cancellation at a member with a slow clock

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of 3cbff53, on real processes. aa7ef98 caused it.

**Symptom.** One member of a pair was 4 s behind, and knew it. The other opened a retry without it, and was cut off. `cancel` exited with 0 at a centre with a correct clock, and the retry switched once the link returned.

**Cause.** The member compared the centre's time with its own uncorrected clock, took it for postdated, and replaced it. The saved cancellation then preceded the retry.

**Fix.** A member replaces the centre's time only while its peers confirm its clock. A call without a time gets the corrected one.
The corrected clock alone would not do for the comparison: it removes only the proven part of an error, and none of a disputed one.

A whole slow tower confirms its own clocks, so a member [no longer replaces the time at all](retry-survives-cancel-in-slow-tower.md).

**Cost.** If the centre is far ahead and a member's clock is wrong, disputed or not yet sampled, that member keeps the centre's time, and can end retries as `cancelled` until then.

**Test.** `TestCancellationKeepsItsTimeAtAMemberWithASlowClock` in `internal/centre`. A first version passed without the fix: with syncs as fast as reads, the waiting call gets a new time at each repetition, until it keeps the centre's.

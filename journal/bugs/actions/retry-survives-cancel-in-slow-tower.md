# A retry switched after a cancellation in a tower with slow clocks

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of 74edac2, on real processes, in 2 of 2 runs at a member and 2 of 2 at a centre.

**Symptom.** All clocks of one tower were 4 s behind. A station of another tower opened a retry, and was cut off. `cancel` exited with 0, the clocks were corrected, the link returned, and the retry switched.

**Cause.** Such a tower confirms its own clocks. A member dated its own cancellation 4 s early, and replaced a centre's correct time by its own, as postdated. Both then preceded the retry's request.

**Fix.** A member never replaces a centre's time. Its notice to the others, which has another identity, is dated before its own clock, so that a fast centre blocks no retry through it.
A member also remembers how its wall clock stood to its monotonic clock when it saved each cancellation, and moves that forward by any later correction. Without a correction the retry's initiator
finds the clocks wrong, and the retry ended as NO-GO in each such run. After a restart the member withdraws from a caller's earlier retry anyway.
None of these rules lets a retry pass that a member's own record stopped before. A sweep on the virtual clock, with errors of 1.2, 4 and 10 s, 14 times of correction, both groups and a restart, had no switch in 168 runs.

**Other options, by reasoning.** A wider margin covers only errors below it, and ends more retries that are in order. A left-out member could note that a retry's draft asked it before the cancellation, but a retry with the whole group asks nobody.

**Cost.** After `cancel` at a centre that is far ahead, a station that missed the call cannot retry until the centre's time; the others can (`TestKnownIssueStationThatMissedAFastCentresCancellationCannotRetry`).

**After a restart.** The relation of the two clocks was at first only in memory, so an automatic retry of that earlier retry still switched after the members had restarted.
A failed attempt had a restarted member that holds a cancellation end every such automatic retry. That also ended the ordinary ones, with right clocks, which `TestAutomaticRetryInheritsTheCancellationsThatItsCallerFollowed` requires.
Now each cancellation is saved with the boot's clock ID and the monotonic time, at the end of the record, so a restarted process has the exact correction.
After a reboot no such relation exists, and the member's own clocks look the same whether they were slow before it or not. It then bounds the cancellation by its own start: it votes no in
an automatic retry of a caller's retry from before that start, and does not count in its quorum if it is left out. A cancellation that is dated after the request is exempt, because the retry's digest decides on it.
So is an action within one tower, whose request and cancellation share the error. Without that exemption `TestMemberThatMissedARequestedRetryAllowsItsAutomaticRetries` failed.

**Cost of that.** About 17 bytes for each saved cancellation, and an earlier build cannot read such a record. If a member reboots, or is upgraded, between a caller's retry of a cancelled action that spans towers and its automatic retry, the latter ends as `cancelled`.

**Tests.** `slow_tower_test.go` in `internal/centre`.

# An automatic retry switched after an accepted cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. The initiator missed the cancellation in a short outage or lost it in a restore, or it came just after a veto.

**Cause.** Only the command decided to retry, from one node's reason. The cancellation of an ended attempt saved nothing.

**Fix.** A member saves the time of each cancellation, ends every open attempt of the action, and votes no in later ones unless a caller requested them
afterwards. It recognizes an automatic retry by the key that the command has always used, so the commands of f96d07f are covered too. A drain
after a yes had the reason `cancelled`, which would now have ended the action; it is `draining`.

**Failed attempts.** An independent model broke the first fix twice. A member that the retries had left out confirmed a cancellation that its vote could not
enforce; it now asks a quorum, answers `too_late` or `timeout`, and its notice ends the attempts that are open. And a member that had missed a caller's later retry
stopped the automatic retries of that one; their invitations now name it. `left_out_member_test.go` has these cases.

**Cost.** One more field in a record, and an ID in the invitation of some automatic retries. Cancelling an ended attempt takes up to 2 s at a station, and needs a quorum.
A cut-off member may still cancel an open attempt alone, so it cannot vouch for a retry that the others run without it.

**Tests.** `TestCancellationThatTheInitiatorMissedStopsAnAutomaticRetry`, `TestCancellationOfAnEndedAttemptStopsOnlyAutomaticRetries`,
`TestCancellationIsTooLateOnceARetryHasStartedItsLevels`, `TestRandomOperatorsAndFaults`, `TestDrainCancelsAndExitsLongBeforeDeadline`.

# An automatic retry switched after an accepted cancellation

Found by an independent model's test of f96d07f. The initiator missed the cancellation in a short outage or lost it in a restore, or it came just after a veto.

**Cause.** Only the command decided to retry, from one node's reason. The cancellation of an ended attempt saved nothing.

**Fix.** A member saves the time of each cancellation, ends every open attempt of the action, and votes no in later ones unless a caller requested them
afterwards. It recognizes an automatic retry by the key that the command has always used, so the commands of f96d07f are covered too. A drain
after a yes had the reason `cancelled`, which would now have ended the action; it is `draining`.

**Cost.** One more field in a record. A station that cancels an ended attempt asks the members for a retry without it, for at most 1 s. A member that
has cancelled, and lacks a link of a later series of automatic retries, stops that series too.

**Tests.** `TestCancellationThatTheInitiatorMissedStopsAnAutomaticRetry`, `TestCancellationOfAnEndedAttemptStopsOnlyAutomaticRetries`,
`TestCancellationIsTooLateOnceARetryHasStartedItsLevels`, `TestRandomOperatorsAndFaults`, `TestDrainCancelsAndExitsLongBeforeDeadline`.

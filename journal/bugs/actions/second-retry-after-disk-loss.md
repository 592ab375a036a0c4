# A second retry switched after the shared member lost its disk

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of f96d07f.

**Symptom.** Another member and a centre held the first retry as completed.

**Cause.** Only the voters' own disks were read.

**Fix.** The retry asks the left-out members and the centres (retry-switches-despite-evidence.md). A member whose disk is newer than the action runs that check too, and waits 1 s for the centres.

**Attempts and alternatives.** A longer catch-up would not help: it asks only the nearest stations.

**Cost.** See retry-switches-despite-evidence.md.

**Test.** `TestSecondRetryAfterTheSharedMemberLostItsDisk`, `TestEvidenceAtTheCentreStopsARetryOfAnyAttempt`.

# A retry right after a centre's own cancellation ends as `cancelled`

**Found by.** An independent model's test of 25a93a2. f96d07f passes it.

**Symptom.** With the members' clocks 0.3 s ahead of the centre's, 3 of 3 such retries were NO-GO. Nothing switches, and a later retry works.

**Cause.** The centre postdates the retry by the clock margin, and the member subtracts that margin again. It dates the cancellation by its own clock.

**Status.** Open. No fix has been tried.

**Test.** `TestKnownIssueRetryAfterOwnCancellationAtASlowCentreIsCancelled`.

# A retry right after `cancel` at a fast centre ended as `cancelled`

Found by an independent model's test of 3cbff53, on real processes. Not fixed.

- **Symptom:** `cancel` succeeded at a centre whose clock was 3 or 4 s ahead. A retry that was requested right afterwards, at that centre or at a member, ended as `cancelled`. dbb088a runs it. Nothing switches.
- **Cause:** Each member replaces the postdated time by its own, so one cancellation has another identity at each. The retry's digest matches only at its initiator, and the others cover it for twice `max_clock_error`.
- **A fix to try:** Keep the centre's time as the identity, and save the member's time beside it for the comparison with a request. Or have the centre take the members' time from a ping, and date the cancellation once.
- **Test:** `TestKnownIssueRetryRightAfterACancellationAtAFastCentreIsCancelled` in `internal/centre`.

# A station emitted `failed` only for the first member

A lead from an independent model's test of ea77f21. The station's log and event stream never named a member that failed after the first, although `get` did.

**Cause.** The event followed a change of `confirmation`, which is `failed` from the first member on.

**Fix.** A station repeats the event for each further member, with `member` set, as a centre does. **Cost.** Up to one more event for each member.

**Test.** `TestFurtherFailureHasItsOwnEventAtAStation`, for a live and for a reconciled decision.

# A `require` that was violated throughout the window completed

**Found by.** An independent model's test of 6542250.

**Symptom.** With a lockout, or with the set device already in position, the member reported `switched` once the earthing switch reopened.

**Cause.** The lockout ended the check before any read, and only actions with no `set` kept the violation.

**Fix.** The check reads first, and a violation takes precedence over other causes. If no command follows, it is the result.

**Cost.** None known.

**Test.** `TestRequirementThatIsViolatedOnlyDuringTheWindowIsAFailure`.

**A further case.** An independent model's reading of ea77f21 found that a controller that had missed the window reported `switched` if a violated `require` ended within `operate_timeout`.
With no check in the window, the first reading of a violation is now final. `TestViolationAfterAMissedWindowIsAFailureAlthoughItEnds`.

# A gateway that slows shortly before `commit_at` cancels nothing

**Found by.** An independent model's test of ca74da5.

**Symptom.** A gateway slowed from 55 to 120 ms a request. The controller did not cancel, and closed only 6 or 7 of an action's 8 breakers while the other member switched. That happened in all 38 cases in which the slowdown began 1.2 to 5 s before `commit_at`, in 2 of 4 at 5.5 to 6 s, and in none of 6 from 7 s. dbb088a missed it too below 3 s, but cancelled 16 of 18 cases from 3.1 s.

**Cause.** `cancelIfUnsafe` plans the window once, and never during its continuous checks. The estimate is a median that needs three slow samples, each of which took 1 s here. Since 24c1f32 no check starts between 4 and 3 s before `commit_at`, which costs a further sample.

**Fix to try.** Call `checkCapacity` after each continuous check. In one trial run that alone caught only slowdowns from 4 to 5 s before `commit_at`. So near `commit_at` also plan with the duration of the last whole check, if it exceeds the estimate.

**Test.** `TestKnownIssueGatewayThatSlowsDuringTheLastChecksCancelsNothing`, which passes while the continuous checks do not plan. It does not cover the median's delay.

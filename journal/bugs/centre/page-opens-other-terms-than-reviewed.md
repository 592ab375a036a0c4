# The page opened a decision with other terms than it had shown

- **Found by** an independent model's test of f96d07f.
- **Symptom.** A fixed execution had no clock time in the dialog, and moved with every delay. The risk, if left empty, and the time to cancel were planned anew at the confirmation.
- **Cause.** The page sent the form's relative and empty fields, not what it had shown.
- **Fix.** It sends `execute_at`, a risk, a deadline and a `cancel_time` that reaches the time shown. The initiator refuses a request that no longer fits.
- **Cost.** A plan with the lowest risk or shortest deadline has no spare time, so the page adds 10%, and 15 s for a fixed time. With two real stations, an empty risk and a fixed time in 60 s, it asked for 1,247 rounds, 65% of those that fit.
- **Test.** `TestPageOpensWithTheReviewedRiskAndTimes`. On real processes, 8 forms that were confirmed after up to 10 s opened with the terms shown, and one whose time had passed was refused.

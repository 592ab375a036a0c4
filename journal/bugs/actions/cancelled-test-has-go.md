# The cancellation of a test succeeded, and every member had GO

**Found by.** An independent model's test on real processes: 5 of 1,502 accepted cancellations, with no fault.

**Cause.** A test switches nothing, so it is void in its action's state once it has any outcome. A cancellation succeeds if every attempt is void.

**Fix.** A member that ends a test without a proof of NO-GO gives it the ending `EndedAsTest`. A cancellation of a test that has no other ending is `too_late`.

**Option.** Giving such a test the status GO would have forbidden its retry, and made its action's state claim a switch.

**Test.** The script "a cancellation of a test is too late when that of a real decision would be".

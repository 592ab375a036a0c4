# `release` was lost at the NO-GO member of a split

**Found by.** An independent model's reading of 5ae720cf.

**Symptom.** The file was deleted, and the interlock stayed.

**Cause.** With earliest execution that member's `execute_at` stays at the deadline, so the decision seemed to execute after the request.

**Fix.** Such a split counts as executed `max_skew` and a window after the controller has first seen it.

**Test.** `TestReleaseFreesTheNoGoMemberOfASplitBeforeTheDeadline`.

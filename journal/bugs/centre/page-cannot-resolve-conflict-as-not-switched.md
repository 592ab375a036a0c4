# The page could not resolve a conflicting result as not switched

- **Found by** an independent model's test of f96d07f's page.
- **Symptom.** After a conflicting `failed`, the dialog had no field for that member, so the final resolution left it as switched.
- **Cause.** The dialog omitted every member with a saved `switched`.
- **Fix.** A member with a conflicting result needs a choice, like one with no report.
- **Cost.** None known; unmeasured.
- **Test.** `TestPageShowsAndResolvesAConflictingResult`.

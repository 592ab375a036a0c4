# An observing centre blamed a silent member on a healthy fleet

Found by an independent model's test of 3cbff53, on real processes. Not fixed.

- **Symptom:** A first attempt and its retry, which added a member, were both NO-GO. With every link up, `get` of the first at a centre that only observes exited with 13: "a silent member may have opened a retry". dbb088a exits with 3.
- **Cause:** `startSurvey` asks only the members of the named attempt and of the first one. `denyRetries` counts each member of any attempt that has not answered as silent. From reading, an operating centre for the same reason has the members refuse a retry that the added member opens within twice `max_clock_error`.
- **A fix to try:** For this question, ask the members of every known attempt.
- **Test:** `TestKnownIssueObservingCentreTimesOutAfterARetryHasAddedAMember` in `internal/centre`.

# An observing centre blamed a silent member on a healthy fleet

Found by an independent model's test of 3cbff53, on real processes.

- **Symptom:** A first attempt and its retry, which added a member, were both NO-GO. With every link up, `get` of the first at a centre that only observes exited with 13: "a silent member may have opened a retry". dbb088a exits with 3.
- **Cause:** `startSurvey` asks only the members of the named attempt and of the first one. `denyRetries` counts each member of any attempt that has not answered as silent. From reading, an operating centre for the same reason has the members refuse a retry that the added member opens within twice `max_clock_error`.
- **Fix:** For this question a centre asks the members of every attempt that it has a report of.
- **Cost:** One ping for each added member, and the usual wait of 0.9 s if one is silent.
- **Test:** `TestObservingCentreDeniesASwitchAfterARetryHasAddedAMember` in `internal/centre`.

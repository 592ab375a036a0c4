# The first vote underestimated a gateway that is often busy

**Found by.** An independent model's test of 74edac2.

**Symptom.** A 39 ms gateway refused every second request with exception 06. The first action on eight breakers got a yes, and two of them no command. After three test decisions the same action got a no.

**Cause.** The share of refusals was taken over 32 responses, however few there had been, or however long ago. A request with only a deadline gets no later plan.

**Fix.** A [plan by the latest times](late-gateway-slowdown-is-missed.md) takes the share since the oldest of those refusals, once three separate requests have been refused. One or two, or the repeats of one, count only through [an upper bound](random-busy-refusals-cost-commands.md).

**Cost.** Three refusals close together, just before that plan, can end an order that would have fitted.

**Test.** `TestLatestShareOfRefusalsIgnoresTheResponsesBeforeThem`.

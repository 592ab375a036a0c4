# Plan requests made a member miss `execute`

**Found by.** An independent model's test of dbb088a, on real processes, with 400 concurrent callers of `POST /v1/plan` and no fault. The other member switched alone.

**Cause.** A plan takes 5 to 30 ms under the engine's mutex, which serves its waiters in order. The handover of `execute` waited behind all of them.

**Fix.** One plan request at a time may wait for the mutex, and the next follows after three times its duration, so plans take a quarter of the engine's time at most. Lists also wait one at a time, with no pause.
The handover of `execute` goes ahead of every waiting input, which covers a burst of opening requests.

A gate for those was tried and removed: a later cancellation overtook a retry that waited at it, and the retry then switched. An independent model showed that with 900 requests.

**Cost.** Concurrent plan requests take four times as long, and get `busy` after 5 s.

**Tests.** `TestOneCostlyRequestAtATimeWaitsForTheEngine`, `TestHandoverOfExecuteOvertakesQueuedInputs`.

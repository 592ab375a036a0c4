# Plan requests made a member miss `execute`

**Found by.** An independent model's test of dbb088a, on real processes, with 400 concurrent callers of `POST /v1/plan` and no fault. The other member switched alone.

**Cause.** A plan takes 5 to 30 ms under the engine's mutex, which serves its waiters in order. The handover of `execute` waited behind all of them.

**Fix.** One plan request at a time may wait for the mutex, and the next follows after three times its duration, so plans take a quarter of the engine's time at most. Lists also wait one at a time, with no pause.
The handover of `execute` goes ahead of every waiting input.

A gate for those was tried and removed: a later cancellation overtook a retry that waited at it, and the retry then switched. An independent model showed that with 900 requests.

**Cost.** Concurrent plan requests take four times as long, and get `busy` after 5 s.

**Tests.** `TestOneCostlyRequestAtATimeWaitsForTheEngine`, `TestHandoverOfExecuteOvertakesQueuedInputs`.

**Still open.** With 1,500 concurrent infeasible opening requests on 3 busy cores a member missed `execute` in 4 of 5 runs, and with 900 in none of 3. Timers and datagrams wait behind them (`TestKnownIssueEveryOpeningRequestQueuesAheadOfTimers`).
Refusing an opening request while 128 wait was tried and not kept: 1 of 4 runs still failed, against 0 of 4 beside it without the limit, so a lack of CPU may be the larger cause. Left to try: plan outside the engine's mutex.

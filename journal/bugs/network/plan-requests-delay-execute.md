# Plan requests made a member miss `execute`

**Found by.** An independent model's test of dbb088a, on real processes, with 400 concurrent callers of `POST /v1/plan` and no fault. The other member switched alone.

**Cause.** A plan takes 5 to 30 ms under the engine's mutex, which serves its waiters in order. The handover of `execute` waited behind all of them.

**Fix.** One plan request at a time may wait for the mutex, and the next follows after three times its duration, so plans take a quarter of the engine's time at most. Lists also wait one at a time, with no pause.
The handover of `execute`, timers, datagrams and the disk's results go ahead of every waiting request.

**Cost.** Concurrent plan requests take four times as long, and get `busy` after 5 s.

**Tests.** `TestOneCostlyRequestAtATimeWaitsForTheEngine`, `TestHandoverOfExecuteOvertakesQueuedInputs`.

## Opening requests

With 1,500 concurrent infeasible opening requests a member still missed `execute`, in 2 of 3 runs.

**Cause.** A station has one processor. Go's mutex passes the rest of a time slice to its next holder, so the queue of requests ran without a break, and a goroutine that the network had woken waited about 0.6 s for each turn.
The event and the client's check of the time need several turns.

**Fix.** A request that has kept the engine for over 0.1 ms yields the processor before the next one starts. `execute` then came 0.02 to 0.03 s after its time in 4 of 4 runs.
A request is dated when it arrives, not when its turn comes, since a cancellation in a datagram can now overtake it.

**Failed attempts.** A gate for opening requests let a later cancellation overtake a retry, which then switched. Refusing a request while 128 wait changed nothing. Letting timers and datagrams go first, without the yield, failed in 2 of 4 runs.

**Cost.** Each costly request lets every runnable goroutine go first once.

**Tests.** `TestQueueOfCostlyRequestsLetsOtherGoroutinesRun`, `TestDecisionExecutesWhileRequestsQueue`, `TestCancellationThatOvertakesAQueuedRetryCoversIt`.

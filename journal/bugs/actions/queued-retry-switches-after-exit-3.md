# A retry that waits in a queue switches after exit code 3

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of fc181e0 on real processes, in 5 of 5 runs.

**Symptom.** A retry waited behind 1,500 opening requests at one member. Half a second after its request, `get` at the other member exited with 3. The retry then switched.
Before 1b5cfe8 `get` also exited with 3 at times, but the retry was refused.

**Cause, from reading the code.** Datagrams overtake queued requests, so the opener answers the question about further attempts without the retry that waits for `queueMutex`.

The same held for a retry in the socket of a paused station or centre, and for one that waited 1 s for a dead member: a denial covered only the retries that had been opened.

**Fix.** A denial covers each retry that a caller has requested before it, by the time that a cancellation uses too.

| The retry's initiator | Rule |
|---|---|
| Is waiting for the answers to its check of the retry | It answers that the action may switch |
| Has yet to read the request | It logs the time of its answer, and refuses an earlier request as a `conflict` |
| Is silent | The members compare their denial with the time of the request, not of the ID. One that has restarted since withdraws too |

**Options, by reasoning.** With the second rule alone, the page's poll every 15 s would refuse about 1 in 15 retries without a dead member. Holding the answer back would make the initiator count as silent, which ends the retry.
The second rule is tested after admission, because the proof for `busy` or `infeasible` is such an answer itself. A centre repeats a ping before its answer is back on a slow link, so only the first copy is logged.

**Cost.** A read, also at a centre that only observes, can make a retry a `conflict` if it reaches the initiator between the request and its check. For a retry through a centre that is about two round trips, and it
includes a read at another node that ended less than a link's delay before the request. The caller requests the retry again. An automatic retry still counts from its opening.

**Tests.** `waiting_denial_test.go` in `internal/centre`, and `TestDenialCoversARetryInAnotherMembersQueue`, which holds the queue. `TestRandomOperatorsAndFaults` now fails if a caller's retry from before a denial switches.

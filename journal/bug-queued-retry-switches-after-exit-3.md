# A retry that waits in a queue switches after exit code 3 (open)

**Found by.** An independent model's test of fc181e0 on real processes, in 5 of 5 runs.

**Symptom.** A retry waited behind 1,500 opening requests at one member. Half a second after its request, `get` at the other member exited with 3. The retry then switched.
Before 1b5cfe8 `get` also exited with 3 at times, but the retry was refused.

**Cause, from reading the code.** Datagrams overtake queued requests, so the opener answers the question about further attempts without the retry that waits for `queueMutex`.

**Not attempted,** for lack of time: record the time of that answer, and refuse a retry whose request arrived before it, as after a cancellation.

**Test.** `TestKnownIssueDenialMissesARetryInAnotherMembersQueue` holds the queue.

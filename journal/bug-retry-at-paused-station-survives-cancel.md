# A retry that waited at a paused station switched after a cancellation

**Found by.** A check of the clients' record of a0e9858, on real processes under faults, in 1 of 704 cancellations.

**Symptom.** A retry was sent to a station whose process was stopped. A centre confirmed a cancellation 8 s later, without that station. The station resumed and opened the retry, which switched.

**Cause.** A request is dated when the process reads it, not when it reached the socket.

**Fix to try.** Date a request that follows a stall of the process by the start of that stall, or by the kernel's time of its last data. A request that the network, or a pause that stops the machine's clocks, delays looks like a later one.

**Test.** `TestKnownIssueCancellationMissesARetryThatWaitsAtAPausedStation`.

# A retry that waited at a paused station switched after a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's check of the clients' record of a0e9858, on real processes under faults, in 1 of 704 cancellations.

**Symptom.** A retry was sent to a station whose process was stopped. A centre confirmed a cancellation 8 s later, without that station. The station resumed and opened the retry, which switched.

**Cause.** A request was dated when the process read it, not when it reached the socket. A paused centre and the Go client's resends had the same mistake.

**Fix.** After each read, the API asks the kernel when the data arrived (`TCP_INFO`). A request has the time of the first data since the last response, plus the time spent waiting for the client.
That also dates one that a TLS client holds back until a paused server completes the handshake. The last data of a closed connection may be the end of TLS, so it gets the time of the data before.
A resend carries `Gonogo-Request-Age`. A member drops a centre's call that is 6 s old, and that timeout would ask the caller to repeat the request, so the centre refuses a retry after 5 s.

**Other options, by reasoning.** The start of a stall needs a frequent timer in every idle process, and would also end a retry that was sent during the pause but after the cancellation.
The caller's wall clock is unchecked, so a slow one would have every retry after a cancellation ended.

**Limits.** A request that a paused caller has not sent yet, or that a proxy, the network or a paused virtual machine delays, brings the same bytes to the socket at the same time as one that is requested later.
The kernel keeps only the time of a socket's last data, so the earlier of two pipelined requests can have that of the later. No client of the project pipelines.

**Cost.** One more system call for each read of the API. The kernel's ticks are coarse, so the time can be up to 50 ms late. A retry that has waited 5 s at a centre must be requested again.

**Tests.** `TestCancellationCoversARetryThatWaitsAtAPausedStation` stops a real process. It now casts a yes, since a member applies a cancellation at its vote; as a known issue it cast none, and could not have passed.
`TestCancellationCoversARetryThatWaitsAtAPausedCentre`, and `arrival_test.go` in `internal/server/api` for TLS, idle connections and resends.

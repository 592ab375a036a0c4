# Other callers' requests cost a switch, a cancellation or the process

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptoms.** With a token that may only observe, or with none:

- 200 forbidden equipment reports just before `execute_at` made one member miss its window while the other switched.
- 2,100 connections with forbidden requests locked a cancellation out, and the decision switched.
- One malformed report, 1,000 unfinished headers or 150 concurrent lists ended a station that could grow by 128 MiB.

Twins that I found while fixing it: 1,000 *permitted* plan requests with malformed bodies gave the same partial switch, and permitted requests with stalled bodies locked a cancellation out.

**Cause.** The scope was checked in the handler, after the body had been parsed. A connection counted as in use once its token was valid. Nothing bounded
the requests that were being decoded, which on a station's one processor all stand in the run queue ahead of the engine.

**Fix.** One admission step (`server/api/admission.go`) precedes the body. It checks the scope, and gives the request a class.

- Cancellations, votes, results, heartbeats and the controller's stream wait for nothing.
- Other requests may occupy 7/8 of the connections, and an observer's 5/8. A refused request never keeps its connection from being evicted.
- Each token has four turns for decoding and four for large responses. A request yields the processor once it has its turn, so the others wait at the semaphore and not in the run queue.
  TLS handshakes take turns likewise.
- Input that belongs to no admitted request is limited to 1 MiB in all, a header to 100 fields, and a body to 100,000 values.

The same change limits the log of failed TLS handshakes, refuses `null` where an absent field changes the switching, and refuses an ID whose times RFC 3339 cannot express.

**Rejected by reasoning.** A semaphore alone does nothing on one processor, since each holder releases it before the next request runs. A smaller limit on idle connections would
disconnect a burst of honest clients. Counting header lines needs a wrapper above TLS, with which net/http no longer tells a plain HTTP client that the port needs TLS.

**Cost.** A token's fifth concurrent list waits. The stalled large responses of four tokens make lists `busy` for all.

**Tests.** `request_limits_test.go`. Each failed before the fix, apart from the case of forbidden requests, which failed only on real processes.
The delay of `execute` depends on the scheduler, so it was shown only on real processes, before and after.

**A regression.** An independent model's test found that 10% to 16% of 1,000 simultaneous health checks with 3 kB of headers were closed unanswered, since their headers still counted as
pending while they waited for a turn. They no longer do (`TestSimultaneousHealthChecksWithLargeHeadersAreAllAnswered`).

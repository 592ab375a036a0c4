# A server with a request limit and a slow set-up loses commands

**Found by.** An independent model's test of 6799bc9.

**Symptom.** A 40 ms server closed each connection after eight responses, and needed 80 ms to set up the next. With no fault, 4 of 24 ties with GO got no command, and 2 ended `unconfirmed`. 74edac2 lost 2 of 24 commands there, [for another cause](command-crosses-request-limit.md).

**Cause.** After two requests have crossed a closing within 2 s, each urgent request gets a new connection. The plan has the median time of a read, which is that of a reused connection.

**Fix.** If both crossings had the same count, an urgent request reconnects only at a count at which the server has closed. Two closings at one count are a request limit, until a request is answered there. The plan then adds the median set-up time once to each window, and that time divided by the limit to each request. On real processes every GO completed in three runs of 18 ties.

**Alternative.** Planning a set-up for every request would triple the load of this server, and veto about half of the ties that fit.

**Cost.** A server with a request limit carries fewer actions in a window, by the time of its set-ups. The plan knows the limit only after two closings.

**Test.** `TestRequestLimitForbidsReuseOnlyAtItsCount`, `TestPlanIncludesTheSetupTimeOfAServerWithARequestLimit`, `TestAnswerRefutesARequestLimit`.

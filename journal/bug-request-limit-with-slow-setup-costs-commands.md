# A server with a request limit and a slow set-up loses commands

**Found by.** An independent model's test of 6799bc9.

**Symptom.** A 40 ms server closed each connection after eight responses, and needed 80 ms to set up the next. With no fault, 4 of 24 ties with GO got no command, and 2 ended `unconfirmed`. 74edac2 lost 2 of 24 commands there, [for another cause](bug-command-crosses-request-limit.md).

**Cause.** After two requests have crossed a closing within 2 s, each urgent request gets a new connection. The plan has the median time of a read, which is that of a reused connection.

**Fix to try.** Add the set-up time to each planned request while the server keeps closing, or reconnect only at the known count. There was no time for an attempt.

**Test.** `TestKnownIssuePlanOmitsTheSetupTimeOfAServerWithARequestLimit`.

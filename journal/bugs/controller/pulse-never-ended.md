# A pulse was not ended, and the decision completed

**Found by.** An independent model's test of f96d07f.

**Symptom.** A coil stayed set if the server closed the connection during the pulse, for as long as standard error blocked, and after SIGPIPE.

**Cause.** Each attempt to end the pulse first slept for the whole pulse again, and so met a closed connection again. After `operate_timeout` the controller gave up and reported `switched`. A log line lay between the command and its end.

**Fix.** The end is repeated at once on a new connection, ahead of all other requests for 2 s and then without limit. No result is reported and no other action on the device is accepted until it succeeds. The log is a bounded queue, and SIGPIPE is ignored.

**Attempts and alternatives.** Reporting `failed` for an unended pulse was rejected: the device has moved, and `failed` permits a retry.

**Cost.** A blocked log loses lines beyond 4,096, and a killed controller loses those still queued.

**Test.** `TestNoResultIsReportedUntilThePulseHasEnded`, `TestServerThatClosesEachConnectionGetsTheWholePulse`, `TestReaderOfTheLogCannotStopTheController`.

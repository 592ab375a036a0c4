# An idle relay sent a burst of probes after a usual round trip

**Found by.** `TestFleetWideRestartEndsIdle`, after an unrelated change moved its random draws.

**Symptom.** An idle link carried 18 datagrams in a minute, against 8 keepalives.

**Cause.** A round trip well above a link's history starts ten probes. That history showed 6 ms of jitter by chance, less than its class has, so a sample of 39 ms counted.

**Fix.** The bound uses at least the usual jitter of the link's class.

**Cost.** On such a link a new delay must be a few milliseconds larger to start the probes.

**Test.** `TestFleetWideRestartEndsIdle`, unchanged.

# Waiting commands took 73 s on a frozen machine

**Found by.** An independent model's test of f96d07f.

**Symptom.** `propose` and `get --wait` did not give up within 20 s.

**Cause.** The watchdog ignored timeouts of connecting, which are all that a frozen machine gives.

**Fix.** It ends the call 20 s after the last health check that did not time out. Both commands took 18 s on real processes.

**Cost.** None known.

**Test.** `TestCallsTimeOutOnAFrozenMachine`.

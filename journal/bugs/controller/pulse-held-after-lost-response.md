# One lost response kept a coil energised for seconds

**Found by.** An independent model's test of 2f67561.

**Symptom.** On real processes, a gateway executed a command and answered it with exception 0B, while another bay's `commit_at` was near. The 200 ms pulse lasted 3.5 s, and the group was `unconfirmed`. A stop in that time omitted the end.

**Cause.** The unit counted as dead, so the end of its pulse [waited](dead-unit-holds-serial-bus.md) with no attempt.

**Fix.** The first attempt at a silent unit waits only if a window on the connection has no room for a `request_timeout`. A [stop waits](shutdown-blocks-standby.md) for the later attempts.

**Cost.** A unit that has really died holds the bus for one more timeout, which can delay other bays' checks. With a unit that died in its pulse and five bays due 0.75 s or 1 s later, all still switched, with the last command at 1.28 s and 1.08 s.

**Test.** `TestPulseEndsOnTimeAfterOneLostResponse`.

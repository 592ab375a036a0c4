# A failed meter read as a dead line

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** An earthing switch closed onto a live line, and the decision completed. The meter's `ready` point said that it had failed.

**Cause.** Only a device that had to move had its `ready` points tested.

**Fix.** In a vote and a last check, a reading counts only if every `ready` point of its device holds. A read-back tests them only at a device with no command, since a breaker recharges and an operation can block its neighbours.

**Cost.** A device that is required, or already in position, gives NO-GO while it is in local control or recharging. A Modbus device that is only required may need one more read.

**Test.** `TestReadingCountsOnlyWhileItsDeviceIsReady`, `TestBreakerThatRechargesIsReadBack`.

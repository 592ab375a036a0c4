# The controller wrote to equipment during a lockout

**Found by.** An independent model's test of f96d07f.

**Symptom.** A command left 1 s after `lockout` was created. A second test saw 0 written to a coil that the controller had not set.

**Cause.** The file was tested before the reads and the wait for the connection. Every read-back ended a pulse, sent or not.

**Fix.** The file is tested again with the connection held, right before the write. Only a command that may have been sent is ended.

**Cost.** None known.

**Test.** `TestLockoutDuringTheLastCheckStopsEveryWrite`.

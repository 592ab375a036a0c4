# A graceful stop left the command of a stuck device set

**Found by.** An independent model's test of ea77f21.

**Symptom.** After SIGTERM within `operate_timeout`, the command word stayed set with no `ALARM`.

**Cause.** Only pulses were ended despite a shutdown.

**Fix.** The stop waits until each such device is in position or its command has been reset, for at most 80 s. Otherwise it logs an `ALARM`. It [goes on handling events](shutdown-blocks-standby.md) meanwhile.

**Cost.** A stop, and so a standby's takeover, can take up to `operate_timeout` and 7 s more.

**Test.** `TestShutdownResetsTheCommandOfAStuckDevice`.

**Alternatives.** An immediate reset could stop a sound device between its positions.

# A command with no pulse stayed set after `failed`

**Found by.** An independent model's reading of the documents of f96d07f.

**Symptom.** A stuck breaker could move whenever it came free.

**Cause.** Only a pulse was ever ended.

**Fix.** The output of a device that is elsewhere after `operate_timeout` is reset before the report: to 0, or to the command of its present position where 0 is a command.

**Attempts and alternatives.** Resetting every output of the action was rejected: a device that follows its output would move back. Restoring the earlier value could reverse a device in travel.

**Cost.** One more write. A device that follows its output and is stuck between positions has no harmless value, so its output stays set, with an `ALARM` line.

**Test.** `TestFailedCommandWithNoPulseIsReset`.

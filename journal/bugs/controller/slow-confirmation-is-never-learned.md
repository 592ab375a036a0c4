# A confirmation beyond `request_timeout` entered no plan

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** After two actions with confirmations of 0.6 s, one on five breakers got a yes and switched partially.

**Cause.** Only a command that returned no error was timed.

**Fix.** The exchange stays open, so a late confirmation is timed and counts as proof. A command with none records the time for which it held the connection, also with Modbus.

**Test.** `TestKnownBays`.

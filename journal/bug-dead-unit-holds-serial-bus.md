# Polling a dead unit cost another bay its commands

**Found by.** An independent model's test of 6542250.

**Symptom.** Behind a serial gateway, 2 of 8 commands were omitted, in 3 of 8 runs.

**Cause.** Aborting the request closed the connection, but the gateway kept its bus until its own timeout.

**Fix.** An unreadable device is not polled within 2.5 s of another execution on its connection.

**Cost.** Its result can be up to 30 s later.

**Test.** `TestUnreadableDeviceIsNotPolledNearAnotherWindow`.

**A further test of the fix.** An independent model's test of 1f8f3af showed that one failed request then held a healthy device's pulse end and result for 16 s. Deferring only after 10 s brought the first symptom back, in 2 of 38 runs. In its first 10 s a read is now deferred by at most 5 s, and the end of a pulse not at all. That end can still cost another bay its command, which is a known issue. `TestOneFailedReadIsRepeatedDespiteOtherWindows`.

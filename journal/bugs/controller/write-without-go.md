# A vetoed decision wrote to the equipment

**Found by.** An independent model's test of 08fbbed.

**Symptom.** On real processes, the vote on a decision that ended in NO-GO cleared the standing command of another device, which shared a register with a pulsed one.

**Cause.** To measure a write, the controller wrote 0 to the pulsed output of a device's present position. It knew only of its own pulses on that point.

**Fix.** That write is removed. The controller writes only after a GO.

**Cost.** [First commands](slow-requests-exceed-window.md#the-first-commands) that are much slower than reads can again overrun a window, and [slow writes](slow-execution-refuses-until-restart.md) refuse large actions for longer. The first needs unusual equipment, follows a GO and raises an alarm. The removed write did neither.

**Test.** `TestNothingIsWrittenWithoutAGo`.

**Alternatives.** Reading the point first is not enough: another system's pulse can start between the read and the write, and Modbus has no conditional write.

# A busy Modbus unit was taken for its server

**Found by.** An independent model's test of the fix for [refused reads](server-busy-for-reads-is-never-learned.md), on real processes.

**Symptom.** One unit was busy for 5 s while another travelled. The gateway then counted as serial for good, and an action on two slow devices got a no. Conversely, a unit with two switches that refuses everything during a travel was not learned behind a gateway, and gave a partial switch in two of four runs.

**Cause.** Any read that stayed refused during a travel counted, and the probe read an arbitrary idle device.

**Fix.** A refused read counts only if the travelling device was not read meanwhile. The probe prefers a device of the same unit.

**Cost.** One such unit makes its whole gateway count as serial.

**Test.** `TestOneBusyUnitDuringATravelLeavesAModbusServerParallel`. The choice of the probe was checked only on real processes.

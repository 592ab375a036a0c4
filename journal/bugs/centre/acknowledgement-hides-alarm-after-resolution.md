# An acknowledgement hid an alarm that contradicted a resolution

**Found by.** An independent model's test of the fixes after 5ae720cf, on real processes.

**Symptom.** An operator entered a silent member as switched. It returned and reported `failed`. After `acknowledge` the centre had no alarm and no incident, and SCADA's state
was 7, with one breaker open and `failed` still open at both members.

**Cause.** An acknowledged alarm counted only if its decision had no resolution. That rule predated the second resolution.

**Fix.** It counts while the next resolution would end it. Only `conflicting_resolution`, and an alarm after the last possible resolution, still end with their acknowledgement.
A request that names such an alarm is no repeat of an earlier resolution. With the same operator, note and results it used to succeed and change nothing.

**Test.** `TestAcknowledgedAlarmAfterAResolutionCountsUntilTheNextResolution`.

# A station's retention deleted an unresolved incident

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A failed decision was resolved after the stations' retention. `resolve` succeeded, and no interlock was released.

**Cause.** The record is finished once its alarm has been open for a day. Without a record the station answered `not_found`, and the controller read `expired`, which is not settled.

**Fix.** Retention skips a record that leaves equipment in doubt and has no resolution. The resolution rewrites it, so it then stays for one more period.

**Cost.** A fleet with no centre keeps its incidents for ever.

**Tests.** `TestRetentionKeepsAnIncidentUntilItIsResolved`.

# A restart cleared the alarm of dead devices

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** With 40 dead units, `device_unreadable` ended at a restart, and returned only once the polls had failed again.

**Cause.** The first report showed every unread device with no fault.

**Fix.** A fault lasts until its device has been read. The state file has it, and the first report also takes those of the station's last one.

**Cost.** If the state file and the station's report are both lost, the alarm returns only with the first polls.

**Test.** `TestRestartKeepsTheFaultOfADevice`, `TestFirstReportKeepsTheFaultsThatOnlyTheStationHas`.

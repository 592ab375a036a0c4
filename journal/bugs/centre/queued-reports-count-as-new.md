# Reports that had waited for the centre counted as new

**Found by.** An independent model's test of the fixes after 5ae720cf, on real processes. The stalled disk was shown only on the virtual clock.

**Symptom.** A centre was paused for 105 s. For 3 s afterwards a state point was a valid "nothing has switched", and an export succeeded without a switch from 66 s before.

**Cause.** A report's backlog was subtracted from the time of its storing. Heartbeats from the start of the pause had waited in the socket. Those in the queue of a stalled disk do the same.

**Fix.** It is subtracted from the earliest time at which the report can have arrived. In the 2 s after a pause that is the start of the pause. A relay's list that may have waited for 3 s is dropped.

**Failed idea.** A report is no older than the receipt that it carries, but that can be a heartbeat's interval old without any fault.

**Cost.** A new report in those 2 s proves nothing either, so points can stay invalid until the next heartbeat.

**Tests.** `TestReportThatHasWaitedInTheSocketIsDatedBeforeThePause`, `TestReportThatHasWaitedForTheDiskProvesNothingAboutLaterChanges`.

# A centre stayed ready after a failed or stalled write

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** After one EIO the centre stored nothing more, stayed ready and printed "no open alarms". An acknowledgement was confirmed and
  lost. A stalled sync looked the same.
- **Cause:** Pebble's fatal handler panicked. A deferred `Wait` in `Run` blocked that panic for ever, and net/http recovered it, after which
  a repeat found the unsaved change in the memtable. Nothing timed a write.
- **Fix:** The database uses the fenced file system of a station's archive. A write is confirmed only if the fence is intact afterwards.
  After a failure the instance serves nothing, and is reopened every second: read-only until a write succeeds. A write over 5 s is a fault
  too. The status and the list of alarms name the fault.
- **Alternatives:** A real exit would have kept the documented behaviour, but the restarted centre could then neither show alarms nor cancel
  on a full disk.
- **Cost:** `BenchmarkStorm` with all changes to the centre, alternately on an overloaded machine: 458, 431 and 460 decisions a second
  before; 424, 407 and 417 after.
- **Tests:** `TestCentreWithAFaultyDiskSaysSoCancelsAndResumes`, `TestEveryConfirmedWriteSurvivesAnErrorAtAnyOperation`,
  `TestStalledWriteIsAFault`.

# `alarms --json` stopped silently at 100 of each type

A lead from an independent model's test, reproduced by the test below.

**Cause.** Only the table printed how many alarms were omitted.

**Fix.** Standard error says so, as it does for `list` and `alarms history`. Standard output keeps one alarm a line, and the exit code stays 0.

**Test.** `TestAlarmsAsJSONReportOmittedAlarms`.

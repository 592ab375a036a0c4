# The pace of alarms delayed a few alarms, and those after an outage

The limit of the feed that this entry describes was replaced by [one budget for all control messages](../../decisions/rpc-layer.md#budgets).

**Found by.** An independent model's test of 50909fe, on real processes. Both are regressions of the [fix for floods](alarm-flood-gives-no-go.md).

**Symptom.** On 32 kbit/s links with one scheduled order pending, five alarms took 12 to 18 s to reach a centre. After a centre had been down for two minutes, two new ones took 22 and 35 s. Before, all took under a second.

**Causes.** The burst was one second of the rate, there less than one report. Reports to an unreachable centre ignore the limit but were charged, and the debt had no bound.

**Fix.** The burst is eight full reports for each centre. The debt never exceeds that by more than one report, an unreachable centre adds none, and its return clears it.

**Cost.** The first second of a flood is not paced.

**Tests.** `TestFewAlarmsDoNotWaitForTheReportRate`, `TestOutageOfACentreDoesNotDelayLaterAlarms`.

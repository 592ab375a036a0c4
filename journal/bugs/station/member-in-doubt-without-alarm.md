# Members were in doubt with no open alarm

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** No alarm for a late switch after a resolution, for `failed` after a manual `switched`, or for an unreported member beside a
  failed one. A late `switched` closed `missed`.
- **Cause:** Alarms followed from one merged confirmation, a member could alarm only once for each type, and a resolution hid everything but
  a new failure.
- **Fix:** `findPositions` derives each member's facts, and the confirmation and all alarms follow from them. A resolution stores the facts
  that its centre knew, so stations and centres alarm on any other that contradicts it. A cause that returns is a new alarm.
- **Cost:** `unconfirmed` stays open beside `failed`, so `resolve` may need two alarm numbers. Tests that expected `failed` to replace it
  now expect both.
- **Tests:** `TestMemberInDoubtIsNamedAfterAnyOrderOfReportsAndOperations`, `TestReportAfterAResolutionAlarmsOnlyIfItContradictsIt`,
  `TestUnreportedMemberAlarmsBesideAFailedOne`, `TestAlarmsAfterALateResultOrAResolution`.

# A resumed stream lacked the alarms that only a centre raises

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** No `conflicting_result` after a restart of the centre. `uncertain`, `conflicting_resolution` and any new alarm of a decision older than a day were missing too.
- **Cause:** Events were regenerated from the views of the last day's decisions, as at a station.
- **Fix:** A centre first replays its alarm history of that day.
- **Cost:** One more scan for each resumption. Not measured.
- **Tests:** `TestResumedStreamHasTheAlarmsOfTheCentre`.

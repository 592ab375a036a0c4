# A centre's restart ended `device_unreadable` and `tower_silent`

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** The first was off for 45 s with 300 actions. The second was off for 14 to 20 s after a restart or pause within 10 s of its onset.
- **Cause:** The centre had no devices until the station had sent all items again, and restored only the silence of stations with their own alarm. Unknown counted as healthy.
- **Fix:** A saved alarm ends only with evidence: the station's whole set, or a report from the tower. It also outlasts a disconnection of the controller, and the station's silence. An alarm point is invalid in place of off until the stations have reported.
- **Cost:** None expected; not measured.
- **Tests:** `TestRestartOfTheCentreOrAControllerEndsNoAlarm`, `TestSilenceOfAStationEndsNoAlarmAboutItsDevices`.

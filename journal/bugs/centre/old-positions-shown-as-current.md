# The centre showed old positions for minutes

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** After an action with 60 feeders, all were shown as closed and not stale for 102 s.
- **Cause:** Positions travelled 250 bytes to a heartbeat, and the catalogue showed nothing until the last part.
- **Fix:** Once a change exceeds one report, the rest follows at the pace of a backlog. A known device is shown on arrival, and the station's equipment is `stale` until the last part.
- **Cost:** A station whose devices change that much all the time sends up to 400 bytes a second to each centre.
- **Tests:** `TestManyNewPositionsAreShownOrMarkedWithinAHeartbeat`.

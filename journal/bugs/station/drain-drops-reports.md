# A drain dropped queued reports

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** After a station's removal the centre lacked its votes, results and times.
- **Cause:** A drain ignored the outboxes, which hold a partial report for 10 s.
- **Fix:** A draining station sends at once, and waits for the centres that answer.
- **Cost:** With a centre that has just failed, a drain takes 3 to 4 s longer, by the timeout.
- **Tests:** `TestDrainDeliversQueuedReports`.

# A restarted centre showed dead stations as ready

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** For 30 s they were ready and had a controller. A pause of the centre had the opposite effect: `silent` alarms for healthy
  stations.
- **Cause:** Stored health was shown as current, and silence was timed on a clock that runs during a pause.
- **Fix:** A station with no current report is `stale`, and neither ready nor connected. Silence counts only the time in which the centre
  ran.
- **Alternatives:** Raising `silent` from the stored contact time would alarm for the whole fleet after each outage of the centre.
- **Cost:** A pause delays `silent` by up to 15 s more.
- **Tests:** `TestStoredHealthIsNotShownAsCurrent`, `TestPauseOfTheCentreIsNoSilenceOfAStation`.

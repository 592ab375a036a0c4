# A step of the fleet's time erased a centre's history

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** After a step of 1,024 weeks and its correction the centre held nothing, and acknowledged and discarded every new alarm.
- **Cause:** Retention went by the median of the stations' clocks, and left a limit below which entries were ignored. A position from the
  future also made a restarted station skip decisions.
- **Fix:** A day is deleted only once it is expired by the clock and by the uptime since its last addition. Only a replay of a deleted
  decision that is still expired is ignored. If an earlier format has deleted too much, or a position is in the future, stations send
  everything again.
- **Cost:** Downtime, a refill or a late report keeps a day longer, by up to one more retention period. The migration counts each later day
  with history as a day of uptime, less two.
- **Tests:** `TestRetentionNeedsBothTheClockAndTheUptime`, `TestFormat2ThatWasPrunedIntoTheFutureIsRefilled`,
  `TestPositionFromAClockThatWasAheadSkipsNothing`.

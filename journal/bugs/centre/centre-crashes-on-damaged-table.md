# A flipped bit in a table crashed a centre

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** It panicked at an export, and at every restart.
- **Cause:** Pebble's default listener for corruption is fatal.
- **Fix:** Corruption is logged, and fails only the read. A report for a damaged summary starts a new one, since it would otherwise block
  its whole transaction for ever. A damaged alarm is listed by its ID. If alarms or timers may be lost, the centre is not ready.
- **Cost:** Table statistics are off, as at stations, so retention compacts what it deletes. Not measured.
- **Tests:** `TestDamagedTableFailsOnlyTheReadsThatNeedIt`.

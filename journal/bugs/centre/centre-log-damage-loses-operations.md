# A flipped bit in a centre's log dropped confirmed writes

- **Found by:** an independent model's test of f96d07f, from this project's own journal.
- **Symptom:** Acknowledgements, keys and undelivered resolutions were gone, with no error.
- **Cause:** Pebble takes damage near the end of its log for an interrupted write. Stations repeat only their own reports.
- **Fix:** Operators' writes also go to `OPERATIONS`, with the sequence of their batch. A start replays those that the database lacks,
  flushes, and empties the file.
- **Cost:** A second sync for each such write. Not measured.
- **Tests:** `TestFlippedBitInALogLosesNoOperation`.

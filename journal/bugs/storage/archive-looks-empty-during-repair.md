# During the repair of a damaged block, the archive looked empty

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** An export that overlapped the repair of one block ended early with exit code 0, in 7 of 150 trials. A `get` of an intact GO gave `recovering`, and the station then took its disk for lost and overwrote that record.

**Cause.** Pebble's `IngestAndExcise` removes the old keys before it publishes the sequence number of the new ones. A read that starts in between sees neither. The spans of the dropped records were loaded later still.

**Fix.** A read takes a shared lock while it starts, and the repair holds that lock during the swap. The spans come from the rebuilt archive, and are in force before the swap.

**Cost.** Reads of the archive wait for the syncs of one swap.

**Test.** `TestReadsDuringARepairSeeEveryRecord`.

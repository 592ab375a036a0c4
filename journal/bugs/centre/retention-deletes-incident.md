# Retention deleted unresolved incidents, and an acknowledgement hid them

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** After `retention_days` the centre listed no alarm and refused `resolve`, while the controllers kept their interlocks. After `acknowledge`, the metrics, SCADA's points and `alarms --json` showed nothing.
- **Cause:** Retention deleted whole days. Only open alarms had an index; the acknowledged ones were a map that a scan filled after each start, and that grew with every ID that a caller named.
- **Fix:** An index of incidents, open or acknowledged, gives the counts. Retention writes those, undelivered resolutions and open alarms about stations again in the batch that deletes their day.
- **Alternatives:** Keeping the whole day would hold 450 MB for one incident. A new format version would prevent a downgrade, so the key of the last write marks the index as current. Release 0.5.0 writes that key without the mark, and the next start rebuilds the index.
- **Cost:** The first start after an upgrade reads the summary of each decision in the alarm history. Not measured.
- **Tests:** `TestRetentionKeepsWhatIsUnresolved`, `TestIndexOfIncidentsIsRebuiltAfterAWriteOfAnEarlierRelease`, `TestAcknowledgedIncidentIsCountedUntilItIsResolved`.

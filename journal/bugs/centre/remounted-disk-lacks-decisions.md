# A station forgot what it did while its data disk was not mounted

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** The station started once on the empty mount point and switched. With the disk back, its export succeeded without that decision.
- **Cause:** The disk's own files were intact, and nobody told the station that it had had another.
- **Fix:** A station reports the time of its disk's first boot or last loss. A centre returns the last one in its first acknowledgement after a start, and takes a new one only after that. A later time than the station's own is a proven loss, which starts the usual catch-up and history check.
- **Alternatives:** Asking every node about the downtime at each start would cost 2,000 requests for each restart. A mark outside the data directory has no place that is writable and outlasts a reboot.
- **Limit:** It needs a centre that heard the station on the other disk.
- **Cost:** About 10 bytes in the reports until one is acknowledged, after each start.
- **Tests:** `TestStationFetchesWhatItDidWhileItsDiskWasNotMounted`.

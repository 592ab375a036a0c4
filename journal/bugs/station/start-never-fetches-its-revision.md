# A station did not start after its tower was re-keyed or renamed, or with a damaged copy

- **Found by:** an independent model's test of 5ae720cf on real processes.
- **Symptom:** It served no API for 10 minutes or for good, and ignored a reload. `node check` advised undoing the rename.
- **Cause:** The fetch asked only the relays of the previous file, and stayed with the first that answered. A copy with a wrong bit was still the bound for every other file.
- **Fix:** The fetch asks relays, centres and other nodes in turn, and takes only the changes. A reload rereads `fleet_file`. A copy that fails its signature or its new checksum is ignored. A copy that a remounted disk brings back is written again.
- **Cost:** A damaged copy no longer bounds `fleet_file`. With publishing, the node still catches up before it decides.
- **Tests:** `TestStationFetchesItsRevisionFromACentreIfItsRelaysLackIt`, `TestDamagedAcceptedFleetIsReplaced`, `TestAcceptedFleetIsSavedAgainIfAnEarlierFileReturns`, `TestReloadOfACopiedFileStartsAStationThatIsFetching`.

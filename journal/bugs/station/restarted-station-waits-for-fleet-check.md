# A restarted station stayed "checking for a newer fleet file" for minutes

- **Found by:** an independent model's test of 5ae720cf on real processes.
- **Symptom:** It dropped every proposal after a burst, and on a tower that reached only its neighbours. The opposite held too: two stale neighbours made each other ready.
- **Cause:** The poll had the lowest priority, and expired behind the recovery of old decisions. It asked only relays, a centre and a random node, and any answer counted.
- **Fix:** Comparisons are urgent until the node has caught up, and go to every peer that it hears. An answer says whether its sender has caught up. See [the decision](../../decisions/fleet-catch-up.md).
- **Cost:** A tower that restarts as a whole while it is cut off stays not ready until an operator confirms its file.
- **Tests:** `TestRestartedStationCatchesUpWithANeighbourOnAnIsolatedTower`, `TestStaleNodesDoNotMakeEachOtherReady`, `TestConfirmationAtOneStationMakesItsIsolatedTowerReady`, `TestWholeFleetRestartsWithoutItsCentres`, `TestStartIsNotHeldUpByBulkRequests`.

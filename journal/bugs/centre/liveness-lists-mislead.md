# A wired relay's lists gave a late last contact, and its death a false `tower_silent`

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** `last_contact` was up to 25 s after a station's death. With both wired relays dead, healthy towers were silent. The history had a tower's alarm only under its first station.
- **Cause:** A list dated each member's contact by its own arrival. An idle station notices a dead relay only at its next keepalive, after the tower's 20 s.
- **Fix:** The list has each member's silence, in a field that 0.5.0 skips. The centre asks a station for a report 12 s after the last list that named it. The search takes each station of the tower.
- **Failed attempt:** That request withdraws the station's reports, so one whose reports were all lost looked healthy to its relay again, and never became silent. The station now counts from its first report since the last acknowledgement.
- **Cost:** One byte for each member in a list, and one call for each station that leaves it.
- **Measured:** On the virtual clock, in 14 runs with different phases, the last contact was after the death in 7, by up to 21 s, and a tower was silent in 1. Neither happened with the fix.
- **Tests:** `TestIdleFleetShowsTheTrueLastContactAndNoTowerSilentWithoutItsRelays`, `TestAlarmHistoryHasATowersAlarmUnderEachOfItsStations`.

# A revocation did not reach stations that were deciding, and publish did not see the centres

- **Found by:** an independent model's test of 5ae720cf on real processes.
- **Symptom:** With both wired relays down, no station had a revision for 10 minutes, and the removed key switched. `publish` exited with 0 while the second centre lacked the file.
- **Cause:** A revision followed only the relays that the fleet file names, whereas decisions fail over. `publish` read a list that has no centre.
- **Fix:** Each node [compares with every process that it hears](../../decisions/fleet-catch-up.md), once for each revision. A centre takes a station's report for that comparison. Centres tell each other their revisions, which `/v1/stations` lists and `publish` awaits.
- **Failed attempts:** Asking every peer of the last 30 s added 2,198 bytes for each station, above the budget of 2,000. Leaving out idle peers gave 2,107, and staggering the two ends 2,097: the exchange with the centre was the cost.
- **Cost:** `TestRevocationUnderLoad` (simulated, seed 1) shows a mean of 1,570 added bytes, and 816 before. The earlier figure left out the secondary relay's announcement, which both of its runs then had. Seeds 2 to 4 gave 1,868, 1,465 and 1,444. With 800 stations and only field relays, the median went from 764 to 1,295 bytes and the mean from 1,410 to 3,580, with a GO rate of 1 in all runs. That mean includes field relays, which compare with each relay that they hear. Jitter in the first scan gave 3,332, and was left out for its delay. A [later fix](revision-is-costly-with-field-relays.md) met the budget.
- **Tests:** `TestRevisionSpreadsThroughFieldRelays`, `TestRevisionReachesACentreThatHearsOnlyStations`, `TestPublishListsACentreThatLags`.

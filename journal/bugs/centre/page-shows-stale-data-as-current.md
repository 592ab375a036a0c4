# The page showed stale data as current

Found by an independent model's test of f96d07f. The costs are unmeasured; the page fetches its token's scopes with each poll now.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A paused centre looked live for 17 s, with "Cancel by" after the switch | Only a request's timeout marked data as old | A timer marks whatever is older than 5 s | `TestPageMarksItsDataAsOldBeforeARequestTimesOut`, `TestPageMarksADecisionThatItCannotRefresh` |
| A paused list turned a switched row into "No report yet" | An old row was compared with the current time | A row is judged at its own time, shows that time, and takes any newer answer | `TestPageInfersNothingFromAPausedList` |
| "Acknowledged" with nothing recorded | The centre accepts the number of a closed alarm | The page reads the alarm back | `TestPageSaysWhenAnAcknowledgementWasNotRecorded` |
| The next user inherited the group, and `#token=` stayed in an open tab | A revocation only hid the page, and the fragment was read once | Every change of token reloads the page | `TestPagePassesNothingToTheNextToken` |
| Dead stations were "in contact" after the centre's restart | Any `last_contact` counted | A `stale` station is grey and not counted | `TestPageTakesAStaleReportForNoContact` |

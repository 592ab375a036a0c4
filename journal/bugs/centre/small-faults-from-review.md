# Three faults that a review found

- **Found by:** independent models' reviews of 5ae720cf.

| Symptom | Cause and fix | Test |
|---|---|---|
| A test decision raised `uncertain` at both centres, although no equipment was in doubt | Only the stations exempted tests. The centre does too | `TestUncertainTestDecisionRaisesNoAlarm` |
| A report that could not be decoded left no trace, and its station repeated it for ever | It is now counted, and logged once a minute. The station's coverage stops advancing | `TestMalformedReportIsCounted` |
| The centre could crash when it marked a resolution as delivered | The summary may have been rebuilt without that member meanwhile. The index is checked | None: it needs damage between two reads |

# Faults that reviews found

- **Found by:** independent models' reviews of 5ae720cf.

| Symptom | Cause and fix | Test |
|---|---|---|
| A test decision raised `uncertain` at both centres, although no equipment was in doubt | Only the stations exempted tests. The centre does too | `TestUncertainTestDecisionRaisesNoAlarm` |
| A report that could not be decoded left no trace, and its station repeated it for ever | It is now counted, and logged once a minute. The station's coverage stops advancing | `TestMalformedReportIsCounted` |
| The centre could crash when it marked a resolution as delivered | The summary may have been rebuilt without that member meanwhile. The index is checked | None: it needs damage between two reads |
| A centre that restarted during a refill took its empty catalogue for complete | The saved refill ended with the decisions, and only memory awaited the actions. A station now counts as behind until it has sent its equipment too | `TestCatalogueStaysIncompleteAcrossARestartDuringARefill` |
| An unresolved `conflicting_result` returned to no station after every member had lost its disk | The centre's answer lacked that set, and that of `time_unverified`. It has both | `TestConflictingResultReturnsAfterEveryDiskIsLost` |

A resolution was suspected to miss a member that never got the proposal. It arrives once that member has fetched the decision (`TestResolutionReachesAMemberThatFetchesTheDecisionLater`).
A refill stores decisions that are older than the retention period. That stays: dropping them by the clock alone would let a time step erase the history.

**Open.** Centres exchange no history, so a lost disk costs past alarms and acknowledgements. A resolution that has reached no member has
[a copy at the other centre](undelivered-resolution-has-one-copy.md), if there is one.

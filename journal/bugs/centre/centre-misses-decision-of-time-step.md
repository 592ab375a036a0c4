# A centre missed a decision of a backward time step

**Found by.** An independent model's test of the fixes to the centre.

**Symptom.** A decision with no alarm, made while the clocks were over an hour behind, never reached a centre that was down until the station had restarted.

**Cause.** The centre's position is a creation time. The station sent older records only if they had an alarm or a resolution.

**Fix.** The store samples the wall clock against its uptime, each hour and at each step of an hour, in the file `CLOCK`. The archive already has each record's uptime, so a scan
knows the latest time that the clock had shown when a record was stored. The scan of older records now sends those for which that is at or after the position, and holds the position until it ends.

**Options that were not built.** A full replay after each restart takes about 15 hours for 90 days of a station. A position in order of change needs a new wire format. Comparing a record's running
age with the centre's absence needs no file, but misses a step that is never corrected. One saved maximum of the clock would mark every later record after the clock had once been years ahead.

**Cost.** One small file an hour. A restart repeats up to two hours of decisions instead of one, and all of them if the station's clock is behind the centre's position.

**Tests.** `TestCentreGetsTheDecisionOfABackwardTimeStepAfterARestart`, `TestMaxWallTimeSurvivesAStepBackAndACrash`, `TestRestartOfAStationRepeatsNoOldRecord`.

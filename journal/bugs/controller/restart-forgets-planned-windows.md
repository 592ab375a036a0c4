# After a restart the controller admitted orders into a full window

**Found by.** An independent model's test of 74edac2.

**Symptom.** Six ties with GO filled a window on a 60 ms gateway. The controller restarted, and voted yes on six more for the same time. It sent 9 commands for 12 GO, while the other member switched.

**Cause.** The schedule is in memory. A saved decision returned to it only after its first check, whose reads yield to those of votes. Until then its devices also had no measured times.

**Fix.** The first review, for which votes already waited, puts each saved decision that may still execute into the schedule. A vote that precedes that review is a no. `state.json` keeps the read time of each reserved device. Where it has none, as after its loss, the connection's other reads stand in.

**Attempts and alternatives.** Making votes wait for the first check of every saved decision was rejected: with 200 orders on a 60 ms gateway that takes 24 s.

**Cost.** An optional field in `state.json`, which earlier versions ignore, and a write of the file in each second in which those times change.

**Test.** `TestVoteAfterARestartCountsTheSavedOrders`, `TestSavedOrderWithNoReadTimesTakesThoseOfItsConnection`, `TestVoteIsNoUntilTheSavedOrdersAreKnown`, `TestReadTimesOfReservedDevicesAreSaved`.

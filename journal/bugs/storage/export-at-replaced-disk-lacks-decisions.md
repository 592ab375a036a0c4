# On a replaced disk or a restored copy, an export lacked decisions and exited with 0

**Found by.** An independent model's test of dbb088a, on real processes.

**Symptom.** Lists and exports had no lost decision that was over 10 minutes old and had no open alarm, and nothing said so.

**Cause.** The catch-up lists nothing older. The station cannot tell by itself that something is missing: an empty disk looks like a new station, and a restored copy like a moved directory.

**Fix.** The other nodes can tell. Each lists the IDs of the station's decisions in a *gap*, and the station compares them with its own. The gap of an empty disk is all time before the start.
That of a copy starts 61 minutes before its newest record. It closes once every node has listed only IDs that the station has. Until then a lacking ID makes lists and exports incomplete, and so does a silent node if the loss is proven.
The request and the page are two new kinds of control message, which an earlier build drops. The state is in `HISTORY_GAP`, with the time of the loss that the log had.
A file that is absent or has another time reopens the gap, so it can be written in the background, and cannot fail a vote on a full disk.

**Rejected.**

- Fetching every decision. A settled one whose other members are down would return as `unconfirmed`, and take its interlock again.
- An error whenever the neighbors suspect an earlier disk. They suspect it of every station that is new in a running fleet.
- Listing every decision that names the station. Those that ended while it was down or not installed would fail its exports, so a NO-GO for want of its vote is left out. A centre lists only a GO, or what the station itself has reported.

**Failed attempts.** The first version asked nobody for 5 s if the neighbors were as new as the station, and an export on real processes exited with 0 in that time. It now asks the centres at once, and an export asks the nearest nodes and waits.
It also ran the archive's own check before the scan, where a stalled disk held a list with no timeout.

**Bugs of the first fix,** which an independent model found on real processes:

- A new station claimed a disk loss if an order had named it before its installation. A member that does not know whose votes were missing now leaves the listing to the initiator. A lacking ID no longer proves a loss, and the error names it (`TestOrderFromBeforeTheFirstBootProvesNoLoss`).
- A new station among 100 silent ones failed every export, and its controller logged an alarm from a list of its first seconds. Without proof, an export now waits 4 s [after each node has been asked](export-succeeds-before-holder-is-asked.md) and then succeeds, and a list is complete unless a decision has been found (`TestNewStationAmongManySilentOnesListsAndExports`).
- A recovered NO-GO that the station had opened itself did not count as proof (`TestOwnRecoveredDecisionProvesTheLoss`).
- With no quorum for the clock, a restart forgot a lacking ID, and exports of later times failed too (`TestLackOutlastsARestartWhileNoPeerConfirmsTheClock`).

**Cost.**

- After a restore or a move, an export over the gap fails until every node has answered once, and so while one is down or runs an earlier build.
- A decision that never reached the station, such as one that was vetoed while it was cut off, counts as lacking. `get` fetches it.
- An export waits up to 5 s while the gap is open, which for a new station is until every node of its fleet file has answered.
- A first boot sends each node one more request, 5 s apart. A station that is new in an old fleet makes each station scan its archive once, 1,024 records a request.
- The simulator has no lists, and does not run the check.

**What remains.** [No station can notice](../../decisions/undetectable-faults.md#disks) a decision that no node holds any more, or whose holders are silent while nothing proves an earlier disk.

**Tests.** `TestReplacedDiskSaysThatItLacksOlderSettledDecisions`, `TestExportAtAReplacedDiskFailsAndAtANewStationSucceeds`, `TestNewStationsHaveACompleteHistory`, `TestClosedHistoryGapReopensAfterEachKindOfLoss`.
`TestHistoryCheckPassesOnlyAWholeHistory` has 60 seeds of loss, outages and restarts, and also passed with 2,000.

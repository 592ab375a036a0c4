# A slow path left the plans while the other tower's relay was down

Found by an independent model's test of 90a28ee. With 100 ms between two towers and one tower's relay down for 45 s, plans were
those for no delay, and admitted decisions ended NO-GO without loss. In the simulator that was all of 20.

**Causes.** The path was measured only on the link to a reachable relay. Also, a deputy replaced its relay only if round trips to it
were no outliers, which they always are across a slow path. Another tower's relay then served the members, across that path.

**Fix.** The link to the deputy measures the path, and the lost relay's history stands until it has samples. The deputy replaces a lost
relay if that history explains its outliers. If it does not, plans add the path to the members' hops as well.

**Attempts.** Keeping the measurement alone gave 7 of 20 GO. The members' hops raised that to 19, and the replacement to 20.

**A path that slows down after the relay has failed.** Nothing explained the deputy's outliers, so the first of 20 decisions missed its votes during the failover.
The deputy of another tower now replaces its lost relay in that case too. The slow part may be the path or the deputy's own link, so plans add the delay to both.

**Cost.** Plans then count that delay more often than a level crosses it, until the relay returns. If only the deputy is slow, levels pass it where a helper would be faster.

**Tests.** `TestGuaranteedPlansCoverDelayToTowerWhoseRelayIsDown`, `TestGuaranteedPlansCoverPathThatSlowsWhileItsRelayIsDown`, `TestGuaranteedPlansCoverSlowDeputyOfLostRelay`.

**Open.** An independent model found the mirror case: while the initiator's own relay is down, its members keep that relay's last advert, and a path that slows down afterwards is in no plan. The deputy would have to take over
the survey, which has not been tried. `TestKnownIssuePathThatSlowsWhileTheOwnRelayIsDownIsNotPlanned`.

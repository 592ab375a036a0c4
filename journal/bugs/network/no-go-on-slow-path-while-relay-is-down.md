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

**The initiator's own relay.** An independent model found the mirror case: members kept their lost relay's last advert, and a path or member that slowed down afterwards was in no plan.
The deputy now takes over that part of the survey (`survey/deputy.go`). It opens the relay's links, and once it has measured them its adverts supersede the relay's, at its members and at other relays, until the relay's next measured one.

- It starts 4 s after some peer has answered while the relay did not, so the deputies of a dark tower add no handshakes.
- It uses only the links' histories, and leaves classes, loss and load as they were. Making it a full relay would have put a second capacity estimator on the tower; that was not tried.
- A deputy that never heard its relay takes the classes of the nearest one. Without that, 0 of 10 decisions across 300 ms were GO.
- In 150 random sequences of slow paths, lost relays and restarts on 3 to 9 towers, 48 had a loss-free NO-GO before, and 5 with the takeover. Those five routed their first decision through a lost relay
  beyond the four nearest. None is left now that a deputy's report gets its relay replaced there too.

That costs the relay's idle traffic at the deputy. Delays that start in the 20 to 30 s before its first advert are planned late.
Tests: `TestGuaranteedPlansCoverDelayThatStartsWhileTheOwnRelayIsDown`, `TestGuaranteedPlansCoverSlowPathOfATowerThatStartsWithoutItsRelay`, `TestReturnedRelayReplacesTheAdvertOfItsDeputy`.

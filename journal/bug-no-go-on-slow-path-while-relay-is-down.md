# A slow path left the plans while the other tower's relay was down

Found by an independent model's test of 90a28ee. With 100 ms between two towers and one tower's relay down for 45 s, plans were
those for no delay, and admitted decisions ended NO-GO without loss. In the simulator that was all of 20.

**Causes.** The path was measured only on the link to a reachable relay. Also, a deputy replaced its relay only if round trips to it
were no outliers, which they always are across a slow path. Another tower's relay then served the members, across that path.

**Fix.** The link to the deputy measures the path, and the lost relay's history stands until it has samples. The deputy replaces a lost
relay if that history explains its outliers. If it does not, plans add the path to the members' hops as well.

**Attempts.** Keeping the measurement alone gave 7 of 20 GO. The members' hops raised that to 19, and the replacement to 20.

**Still open.** If the path slows down only after the relay has failed, nothing explains the deputy's outliers, and the first of 20 decisions
misses its votes during the failover. Replacing the relay anyway was not tried: if the deputy's own link is the slow one, every level would cross
it more often than planned. `TestKnownIssueFirstDecisionFailsIfPathSlowsWhileItsRelayIsDown`.

**Cost.** While a lost relay is not replaced, plans count the delay to its deputy up to three times in a level, even if only the deputy is slow.

**Test.** `TestGuaranteedPlansCoverDelayToTowerWhoseRelayIsDown`.

# The catalogue of actions and devices

**Problem.** An operator had to type each action's group, a dead RTU showed as a ready station, and the cause of `failed` was only in the controller's log.

## Delivery

A station makes about 550 decisions an hour, and each changes a position. The monthly bytes are a target, so a change must not cost a datagram.

| Option | Verdict |
|---|---|
| A digest in the station's health, and the centre fetches on a mismatch | A change of health is an urgent report. With the fetch that is two more exchanges for each position and centre |
| A control message of its own | One more exchange, unless it happens to share a packet |
| **Numbered changes in the next report** | Chosen. A position costs about 28 bytes and no report (simulated). Only a fault, a failure or a new action sends one at once |

Removing an item starts a new base, and everything is sent again. That happens only after an edit of the controller's file, and saves tombstones.
The first plan relied on the receipt series to notice a restarted centre. A flag in the acknowledgement also covers a gap from any other cause, so it is the only mechanism.

The centre first kept the catalogue in memory only, since the other members of each action supply its group. That was wrong for a text that two groups use. With one group silent at the centre's restart,
`propose` and a SCADA point switched the other one, on real processes, where both had refused before. So the actions are now stored. Refusing until every station has reported was rejected: a large fleet always has a silent one.
A centre that has lost its disk has no such store, and did switch the other group on real processes. It now supplies no group while it lacks the actions of two stations, which is the least that can form one.
That costs a fleet with dead stations the filled-in groups at that centre until they return or are removed. Letting the stations remember which texts are shared would avoid it, but needs a message and a stored item of its own.
On real processes any two dead stations then stopped every SCADA command that relied on the catalogue, and a master cannot add the members as an operator can. A command point therefore always names its group.
It shows a set only once it is whole, or every start would raise warnings about missing actions.

The cause of a failure belongs to the action and not to the decision's record. That needs no change of the stored formats, and the interlock keeps an action from failing again before its incident is resolved. Older causes are only in the controller's log.

## Polling

The controller read devices only for decisions, since [a dead unit holds a serial bus](../bugs/controller/dead-unit-holds-serial-bus.md). An alarm needs a read. So it polls each 10 s, a dead device each 30 s,
and never near a vote, a last check or any time at which an operation can start. A proposal that arrives during the poll of a dead unit can still wait for the gateway's timeout.

That wait first counted against the vote's `request_timeout`, and the polls of several dead units queued up in the gateway. On real processes with six dead units, a gateway timeout of 1 s and the default `request_timeout`,
9 of 22 decisions on a healthy unit were NO-GO, and 13 of 24 with a timeout of 1.5 s. Now no poll follows an unanswered one for 2 s, and any other read outside a window gets the rest of that time added to its timeout. None of 32 was then NO-GO.
These runs began 30 s after the controller's start, whose own reads still queue up that way.
A longer timeout for the polls themselves was rejected: behind a gateway that never answers for a dead unit, votes would wait for nothing.

A decision with earliest execution, or a stream of decisions, deferred every poll of its connection, and an alarm once took 98 s. A poll that is 10 s overdue now yields only to a window whose plan has no room for its timeout.
A device that is known to be dead gets no such poll. So each death risks at most two timeouts, which cost a command only if the gateway's timeout exceeds `request_timeout`.

**Tests.** `TestCentresConvergeOnTheEquipmentDespiteLossAndRestarts`, `TestOnlyChangesOfEquipmentAreSentAndOnlyAFaultAddsAReport`, `TestCentreShowsTheCatalogueAFailureCauseAndADeadOutstation`.

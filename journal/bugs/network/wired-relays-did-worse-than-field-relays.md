# Three faults that cost more with wired relays than with field relays

All figures are simulated, with 20% loss unless stated.

## A member that is cut from both wired relays

Its only helper was the secondary relay. 80 stations on 4 towers, 8 decisions a second, seeds 1 to 4, mean GO rate:

| Pairs cut | Field relays | Two wired, before | With a field helper | And with field routes | One wired, before | After |
|---|---|---|---|---|---|---|
| 5% | 99.6% | 93.4% | | 99.7% | | 99.6% |
| 15% | 92.6% | 83.0% | 94.4% | 95.6% | 82.4% | 95.5% |

| Option | Result |
|---|---|
| The initiator as a helper | [Tried earlier](../../decisions/wired-cells.md#results). It cost other decisions 1.4 points in `storm-area` |
| Forward the member's datagrams through a neighbour | Not built. Everything above would work unchanged, but the link needs a second notion of liveness to find the end of the cut |
| Field relays in every route | Not built. Each update of a relay visits every peer |
| **The relay adds the member's field relay to the route when it needs it** | Kept. The member already contacts that station, which opens its NAT, and the traffic stays on one tower |
| **An initiator that has lost its wired relays plans with field relays** | Kept. It is one more case of the ranks, and the plan then has the right level time |

The field helper first cost as much as the initiator had: 98.9% of the unaffected decisions of a reduced `storm-area`, against 99.9%. I suspected dead members. The cause was a tower's return, when the field relay
answers before 21 other members do. With a field relay that has been steady for 1.2 s, three seeds have their earlier rates. That may also have been the initiator's problem.

A draining relay also asked it for members that the secondary was about to take, which slowed five levels of one decision in 25 seeds enough to lose it.

Field stations now exchange clock samples, and each took the median of its peers' own clocks, two of which are the wired relays. If both were wrong, correct stations vetoed for 30 s, and 3 of 10 runs lost
11 to 35 decisions. A station now counts a wired relay's reference, and those runs lose at most 2.

Plans do not know that such a member's levels cross six radio links and not two. The slack covered that here. A wired relay now takes a field relay's word in any decision of that station's cell, as it does the initiator's.

## A wired relay that is slow and still answers

| Option | Result |
|---|---|
| The secondary takes over if its round trips to the primary are slow | Rejected. Either end may be the slow one, and on one starved host each would replace the other |
| Use the wait of datagrams for a processor | Rejected. It also rises when a relay is merely busy, and moving all its towers would overload the other |
| **Each cell node measures its own impairment, and the primary resigns if its own is four times the secondary's** | Kept |

Impairment is the share of time by which the process's timers are late, or the duration of a delay that both the other relay and every member show. A relay that ran for 50 ms in every 250 ms gave 90.8% GO
with resignation alone, and 99.2% once it also handed its decisions over, as in a drain. With 300 ms more on one relay's link, GO went from 20.8% to 78.5% in a load of 20 s, and every request from about 3 s after the fault had GO.

A relay that returned first served with the delays that it had measured while starved, and refused requests for up to 4 s in 9 of 12 runs. It now forgets them.

## A kill just after the answer

One real run in six had lost a decision when a wired relay was killed. The simulator's kill loses nothing that the process has produced, and 3,372 more decisions did not repeat it. A real process loses its unsent bundles.
If the relay had answered the opening call and its secondary lacked the offer, the initiator first left four attempts to helpers that did not exist. A dropped offer and a kill 250 to 600 ms after the request lost the decision every time.
This path gives the same observation; the run itself was not kept.

The initiator now repeats the offer to the secondary at once, if the relay fell silent while the offer was new. Delaying the answer until the secondary has the offer would hold by construction, but a paused secondary would then refuse guaranteed decisions.

## Processor time of quiet cells

| Change | Fleet | Before | After |
|---|---|---|---|
| A decision's predicted level time stays in use for 1 s | 800 stations, 20 towers, 12 decisions a second | 1.72 s in the model | 0.75 s |
| A cell without decisions summarises its links each second, and a secondary not for a member's advert | `quiet-day` with 100 stations | 2.36 s in `Monitor.update` | 0.67 s |

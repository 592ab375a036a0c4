# A centre named the wrong members, and a reason that contradicted the outcome

**`held_up_by` after a dark tower.** Five stations on the virtual clock, with the initiator as their relay, were cut in 5 ways at 4 times. With the initiator cut off,
it named the four others, and they named nobody, since the route had said nothing. With one other member cut off before the votes were gathered, its `votes_missing` outranked
the others' `below_threshold`, and erased their list.

The accounts alone cannot settle the first case: an initiator whose four members all go dark gives the same five.

| Option | Result |
|---|---|
| Take the shortest list of all timeouts | Kept, and fixes the second case. The first has only one list |
| Blame the smaller side of the cut | Wrong whenever the larger side is dark |
| A member records whether it heard any peer before it closed | Not built: an idle link has a keepalive every 8 to 25 s, so a healthy member hears nothing either |
| Prefer the members whose reports arrive first | Chosen. They had a link when the others had none |

The centre keeps the members that reported a timeout within 3 s of the first, and their shortest list. If they name nobody, and a later initiator names some of them, it names the initiator and
the rest of its list. The evidence is ignored if the first report itself came late.

**A proposal that reached nobody.** The healthy members then have no record, and report nothing. On real processes, with one of three towers dark for 30 s, 15 of 120 decisions named them, and all
15 were of this kind. Lateness alone is no evidence, since a storm delays reports too. So when an initiator's first report is already its timeout, and its reports have had a gap of over 20 s, the centre notes
the members that it has heard without such a gap, and names the others.

**A centre that was down** has only the accounts. On real processes, 6 of 120 decisions then named healthy members and 94 the right ones. In all 6 the dark initiator named every other member. When the first report is late, the
centre now drops a list of all members but one. Two new runs gave 1 wrong list and 63 right ones in 120; the wrong one had three dark members. Dropping every late list would cost the 63 too.

**What remains.** The list can be wrong if several members share the dark side with the initiator and the centre was down, if the centre is refilled, or if the initiator was dark for less than about a heartbeat. A station's own `held_up_by` is its own view.

**A split** read `outcome go, reason below_threshold`, because the outcome came from any GO and the reason from the most specific account. A GO now always has `threshold_reached`, and each member's state has its own reason.

**Resolved decisions that lost `conflicting_result_by` or `missed_by`.** On the virtual clock, disks lost one after another, or two of three at once, lost no conflict. When every member lost its disk at once, the
record came back from a centre without that mark, and a centre that was refilled later lacked it too. `missed_by` survived that case, so its loss was not reproduced. The resolution holds both sets, and a station's view now adds them. An unresolved conflict returns [from a centre](small-faults-from-review.md).

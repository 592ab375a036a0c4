# The safety of the level schedule

## The problem

With earliest execution the time of switching depends on K, so every use of "the deadline" became either a leak of K or a wait that
can be minutes too long. The first version had the cutoffs in the engine, where the exhaustive search could not see them, and
recovery still used the latest deadline everywhere.

## Clocks in the search

The old model had one flag: the relays stop, and then members may close. Now members enforce the cutoffs, so relays have no clock at all.

| Model | Positions for 2 members, R = 4, fixed time | Verdict |
|---|---|---|
| The flag | 37,668 | Cannot express a cutoff |
| A clock in each station's state | Not built | Multiplies the states, and allows fewer faults than the next |
| One true time, and an error added to each single reading | 558,641 | Kept for small sizes, which check `Merge` and `Raise` |
| The same, with an ideal relay | 39,897 | Kept for the rest. Real relays can only create a level later |

The search gives 1 split threshold, and 2 of 3 for each of seven timing faults. If members close only at T(K), each of the seven splits 3 of 3.

Wrong guess: an open member that discloses K after its cutoff would cost one more threshold. It costs all of them, because the adversary
can ask again at every level while a slower clock still allows the claim. Only a member that is out for good, by a restart or a close, limits the loss to two.
That observation became lemma 3, and made the proof shorter than one that follows the highest claimed level.

## When the first cutoff applies

| Option | Result |
|---|---|
| Only together with level 1 | Safe. But if level 1 never comes, even the initiator, which chose the cutoff, waits for the latest deadline |
| **As soon as a member hears of it** | Kept. A member may then close at level 0 while another can still claim it, which looked like a 2/R fault. It is none, since there is no threshold 0 |

A member that never heard of it learns it from the first request of a closed member. Without that, one side of a split at K = 1 stayed
`pending` until the latest deadline.

## Defects found

| Defect | Effect | Fix |
|---|---|---|
| Level 1 was adopted without the first cutoff | That member would execute at the latest deadline, apart from its group | `Member` refuses it, and asserts it |
| `unsaved` was timed from the latest deadline | The alarm came minutes after the others had switched | It is derived from the closing time |
| A recovered GO was `missed` if the latest deadline followed the restart | A false alarm for a member that had switched | It compares T(K) |
| Timing a restored copy by its own level | The level may be far too low, so the station would disclose K while the group still climbs | It waits for T(K) |
| The timer of that wait | It showed T(K). Found when the non-interference test began to compare timers | It polls |
| Timing an undetected rollback by its own level | It would abstain before any member could show that its disk is behind | An answer of "later" extends the wait |
| `retryAfter` named the latest deadline | A station with an empty disk would recover minutes late | At most 1.5 s, whatever K is |
| The initiator's timeout replaced its shown vote by `no` | A repeated YES was a conflict, and the history blamed its controller | Views keep the controller's vote |
| An initiator whose own controller was silent never ended the wait | The group waited for the latest deadline | It times out like any other missing vote |

## False alarms in `crashes`

A prototype had seven times the false alarms of the fixed time, for no known reason. Simulated, summed over seeds 1 to 4:

| The scenario's 20 s disk stall starts at | Fixed time, 2568f34 | Earliest execution |
|---|---|---|
| 10 s, as shipped | 6 | 30 |
| 22 s | 22 | 14 |

An earlier planner gave 21 and 10, and its histories show one cause for all 21: the stalled member switches, and cannot save its result within 12 s. With a fixed deadline of 15 s, nothing executes
in the first 5 s of the shipped stall. So the rise came from the scenario's timing. Passing on unsaved results would remove these alarms,
but a result that peers hold and the own disk lacks is how a rollback is detected.

## Adversaries that misled

- `hold-at-cutoff` split 235 of 2,000 at R = 10, whose interval lies above the bound. With 20,000 trials it split 10.03% (9.61 to 10.45).
- `disk-failure` showed 100% at R = 50. Its isolated victim was still waiting out the decision's duration when the run ended, and a missing
  answer counts as a split. In a run that is long enough it splits 1.3%.
- `scheduled-cut` reached only half the bound while its decisions started their levels at different times. With a common start it reaches 8%.

## What is not claimed

A bound on execution splits needs levels that are paced, and members that never claim again after a pause. We do neither, so docs/internals/proof.md states none.

# A centre that was down named the healthy side of a cut

**Symptom.** Two of five members, the initiator among them, were cut off while the centre was down. `held_up_by` then named the other three.

**Cause.** Each side of a cut names the other. Only the time of their reports shows which side had a link, and a centre that was down or refilled has no such time.

| Option | Verdict |
|---|---|
| A flag in the report, that another centre acknowledged it in time | It needs a second centre, and a refill has no flag |
| Name nobody without a timely report | Loses the usual case, one dead member, from every refilled history |
| **Without a timely report, name only fewer than half of the group** | Chosen. It extends the rule for one member that names all others |

If a majority is cut off together and can still talk among itself, such a centre names the minority, which that majority could not reach.

**Test.** `TestActionScripts/held_up_by/larger_side`.

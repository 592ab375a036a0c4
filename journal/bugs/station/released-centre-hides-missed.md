# During an upgrade, a centre's answer hid a missed execution

**Found by.** An independent model's test of the fix for [a centre that withheld its proof](centre-withholds-proof.md), on real processes. No release has the bug.

**Symptom.** The stations were upgraded and the centre ran 0.5.0. A member missed the window, switched 20 s later and died. The other member had been cut off, and then went from `unconfirmed` to `completed` with no alarm.

**Cause.** A station now takes the other members' results from a centre. The answer of 0.5.0 has `switched`, and none of the marks that qualify it.

**Fix.** That answer has no group either. From an answer without a group, a station takes only its own `switched`.

**Cost.** Until a centre is upgraded, a dead member's `switched` leaves `unconfirmed` open, also at a station that has lost its disk.

**Tests.** `TestResultOfAnotherMemberCountsOnlyFromACentreThatSendsItsMarks`.

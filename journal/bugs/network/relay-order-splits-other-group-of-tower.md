# An order with the relay splits another group of its tower

**Found by.** An independent model's test of 557d403 on real processes. 7925f25 caused it, and 954f44b left it.

**Symptom.** After a pause of a tower, the member whose downlink returned last switched 5 s before the three others of an order inside that tower, with no alarm.

**Cause.** A newer order of the tower included the relay, and followed its corrected timers. A lag was shared with older decisions across the same towers, so that member
also moved the older order, whose other members had ended their checks and had no source of the right time.

**Fix.** A decision inside one tower takes another's lag only if it has all of that one's members.

**Cost.** Such a decision with other members needs its own answer.

**Test.** `TestOrderWithTheRelayMovesNoOtherOrderOfItsTower`.

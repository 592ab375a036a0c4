# A member stayed `unconfirmed` or `uncertain` while a centre had the answer

**Found by.** An independent model's tests of 5ae720cf, in three forms, and the check of the promises.

**Symptom.** A member was cut off, and the other one reported to a centre and died. The centre showed `completed` or `all_no_go` and no alarm. The first member kept its alarm and its interlock, and `resolve` was refused.
Likewise a decision stayed `uncertain` after the only member with the proof had lost its disk.

**Cause.** A station asked a centre only for its own state, after a restart or a disk loss. The answer had neither the group nor the other members' marks.

**Fix.** After 10 s of rounds, each round in which a missing member is silent includes one centre. An entry whose members have all answered without settling it asks every centre once.
The answer has the group, and the members that missed, have a conflicting result or cannot verify their time. Without those marks a passed-on `switched` would complete a decision that has an alarm. A station merges it like a member's state.

**Rejected.** An alarm at the centre for a member that lags would send a crew to a decision that is settled.

**Cost.** One more request in each round with a silent member, which backs off to one in five minutes.

**Tests.** `TestCentrePassesOnTheResultOfADeadMember`, `TestCentrePassesOnTheProofOfAnUnproposedDecision`, `TestCentrePassesOnASplitWithADeadAbstainer`.

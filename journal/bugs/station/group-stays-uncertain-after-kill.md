# A group stayed `uncertain` after a plain kill

**Found by.** An independent model's check of recorded load on ea77f21.

**Symptom.** One member was killed and abstained, and the others closed at K-1. Every outcome was known and none was GO, but the group stayed `uncertain`. A centre showed `unknown`, with an alarm that needed a resolution.

**Cause.** The [fix for rollbacks](../storage/abstention-after-rollback.md) counts no abstention next to K-1, since the disk may have lost level K.

**Fix.** A member at K reports GO and executes only from its close. If the present process started before that time, no earlier one did either, whatever the disk has lost. The member then concludes `all_no_go` once every other member has closed without GO, and tells them, with messages that ea77f21 already reads.
The start must precede the close by twice `max_clock_error`, by the wall clock and by the monotonic clock of the boot that saved the vote. A later write has no part in that proof.

**Limit.** These two runs give every node the same disks, clocks and messages:

| Run A | Run B |
|---|---|
| The member is killed at K-1, and starts after the time of execution | It reaches K, and none of its later messages arrive. It switches, is killed, is rolled back to K-1, and starts at the same time |

`all_no_go` would let a retry switch twice in B, so both stay `uncertain`. A relay knows what it forwarded, but not what arrived, and a controller that is silent in A can be so in B.

**Not covered.** After a reboot the wall clock alone would be the evidence. With earliest execution the close follows level K too soon for most restarts.

**Cost.** One more exchange with each member in such a decision.

**Test.** `TestRestartBeforeTheCloseProvesAnAbstention`.

**A bug in the fix.** The duty to announce the proof was in memory only. An independent model's test of 620dbf9 restarted the abstainer again while another member was cut off, and that member stayed `uncertain` with no alarm.
The record stays unfinished until all have the proof, so a start now announces it again for every such record (`TestProvenAbstentionIsAnnouncedAfterAnotherRestart`).

**Several restarts.** Two members that both restarted in time stayed `uncertain`, since each had only its own proof. An abstainer now states its proof in a bit of the item's header, which earlier versions ignore, and asks the other abstainers directly.
That costs one exchange for each pair of them. `TestRestartBeforeTheCloseProvesAnAbstention` has those cases, and `TestProofOfOneAbstentionDoesNotCoverAnother` the opposite.

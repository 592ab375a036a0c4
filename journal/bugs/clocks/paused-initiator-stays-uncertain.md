# A paused initiator left a unanimous NO-GO uncertain

**Found by.** An independent model's test of 74edac2 on real processes.

**Symptom.** The initiator was cut off as it opened decisions, and stopped until after their deadline. One in R stayed `uncertain` until an operator resolved it, although every member had `no_go` and nothing had restarted.

**Cause.** A member that waits for votes ends the decision with its own NO. After the pause the close came before that timer, so the initiator closed with a YES at level 0, which is K-1 if K is 1.
The other members had no record, and a missing record proves nothing.

**Fix.** An overdue end of the wait comes before the close, also while the route has not answered. The member has claimed no level, so no GO exists, and the close time of level 0 does not depend on K.

**Cost.** None.

**Test.** `TestInitiatorThatIsPausedPastTheDeadlineEndsTheWaitForVotes`.

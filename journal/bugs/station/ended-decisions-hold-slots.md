# Vetoed and refused decisions held their slots until their execution time

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** After 16,384 vetoes of orders that were 50 minutes ahead, a member dropped every invitation, so admitted decisions were NO-GO. After 8,192 refused requests, an idle initiator answered `busy` to everything.

**Cause.** An ended decision stayed live until `execute_at`, while its relay released the reservation at the veto. An amended NO-GO likewise kept its slot in the table of the reconciler.

**Fix.** At most 1,024 decisions stay live after a saved NO-GO at level 0 that holds for the whole group. The oldest retires first. A finished record leaves the table as soon as it is on disk.
All other live decisions hold a reservation, and a ledger admits 2,048 on a member's link, so admission refuses before a member's limit drops an invitation.

No member of such a decision can have GO, so its retirement reveals no threshold that is in use. Answers to other members keep their times, which the stored record gives.

**Rejected.** Retiring at once would stop a member from repeating its NO after an outage or a relay's restart. The others would then wait for their timeouts. That now happens only after 1,024 later vetoes.

**Tests.** `TestVetoedScheduledDecisionsHoldNoSlots`, `TestAmendedNoGoHoldsNoSlotUntilItsDeadline`.

# A flood of alarms on narrow links gave NO-GO without loss

The limit of the feed that this entry describes was replaced by [one budget for all control messages](../../decisions/rpc-layer.md#budgets).

**Found by.** An independent model's test of ca74da5, on real processes. It was [a lead](../../untraced-leads.md) before.

**Symptom.** 12 stations had 128 kbit/s links and two centres. 300 scheduled orders executed together, and failed at every member. Of the admitted decisions that followed, with the shortest deadline, 14 of 97 in four runs ended NO-GO with no loss;
when the orders switched, none of 49 did. On the virtual clock 18 of 189 did in five runs, and 24 of 233 with fast links on towers of 400 kbit/s.

**Cause.** Reports with alarms went every 100 ms to each centre, outside every budget, and faster still while entries kept arriving. That is 60% of a 128 kbit/s link, for which admission reserves nothing.

**Fix.** The feed paces them by their bytes (`Network.GetReportRate`). A station that carries a guaranteed decision gives them 10% of its link and of its part of the tower. Below 5% loss any other station gives them 40%,
since its neighbours may carry one and an offer may come. The [first eight reports](paced-alarms-are-late.md) are not delayed, and operators' calls are not paced. Both fleets now have no NO-GO.

**Attempt.** A limit on the link alone left 15 of 204 NO-GO on the narrow towers.

**Cost.** A flood takes longer to reach the centres. At 128 kbit/s, with two centres and actions of 250 bytes, the limit allows under two full reports a second to each in place of ten.

**Test.** `TestAlarmFloodLeavesRoomForGuaranteedDecisions`.

**Open.** On real processes 0 to 6 of about 35 admitted decisions still end NO-GO, and more on a starved host. After `confirm_timeout` each centre asks members about all orders whose reports are late (`centre/overdue.go`), and neither those calls nor
their replies have a budget. A build without them had no NO-GO in three runs, and 7 to 14 refusals in place of 18 to 35. Fewer checks at once would break the centre's 15 s for `unconfirmed`.
To try: let one call cover many decisions, with a reply that omits their specs. `TestKnownIssueOverdueChecksOfManyOrdersGiveNoGo`.

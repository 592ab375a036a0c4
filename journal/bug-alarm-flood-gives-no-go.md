# A flood of alarms on narrow links gives NO-GO without loss

**Found by.** An independent model's test of ca74da5, on real processes. It was [a lead](untraced-leads.md) before.

**Symptom.** 12 stations had 128 kbit/s links and two centres. 300 scheduled orders executed together, and failed at every member. Of the admitted decisions that followed, with the shortest deadline, 14 of 97 in four runs ended NO-GO with no loss;
when the orders switched, none of 49 did. On the virtual clock 4 to 6 of 38 did, and none without centres or with 100 orders.

**Cause.** From reading: a report with an alarm is an urgent control message. It has no budget and admission reserves nothing for it, so it takes capacity that guaranteed plans rely on.

**Fix to try.** Give urgent reports a budget while the relay has a guaranteed decision, or refuse guaranteed offers while it has a backlog of them. Operators' calls must stay ahead of the reports.

**Test.** `TestKnownIssueAlarmFloodOnNarrowLinksGivesNoGo`.

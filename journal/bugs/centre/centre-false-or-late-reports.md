# False alarms and late records at a centre

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** Each was seen once: `unconfirmed` with the centre's clock 1 h ahead, `silent` under overload at 64 kbit/s, and new decisions
  5 minutes behind a replay. These runs were not repeated on real processes.
- **Cause:** The timer waited only while the outcome was pending, and not until execution. Heartbeats used spare capacity only. A full
  outbox dropped the newest entries.
- **Fix:** The timer waits for a member that has still to execute. A report that is overdue by a heartbeat is sent as urgent. A full outbox
  drops its oldest entry, and a backlog is sent newest first.
- **Cost:** None expected; not measured.
- **Tests:** `TestCentreWhoseClockIsAheadWaitsForTheMembersResults`, `TestOverdueHeartbeatNeedsNoSpareCapacity`,
  `TestRecordFromTheEndOfAnOutageOvertakesItsBacklog`.

The other leads about a centre of f96d07f are settled elsewhere, by tests on the virtual clock: changed outcomes in [saved-outcome-changes-at-centre.md](saved-outcome-changes-at-centre.md),
`recovering` after the initiator's crash in [centre-stays-recovering.md](centre-stays-recovering.md), an alarm in a backward time step in [time-step-erases-centre.md](time-step-erases-centre.md),
and unsent results in [drain-drops-reports.md](../station/drain-drops-reports.md). A used key at the other centre is refused (`TestOtherCentreRefusesAUsedKeyForADisjointGroup`), and a
stored NO-GO is no longer returned without asking a member (`TestKeyOfANoGoIsLookedUpAtAMemberAndOpensNothing`).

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

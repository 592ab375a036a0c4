# A backlog of events let an old response pass the last check

**Found by.** An independent model's test of the first fix for [replayed responses](replayed-interrogation-passes-last-check.md), on real processes. An outstation on lib60870-C with one queue for events and responses showed it too.

**Symptom.** With no network fault, 900 events arrived 4 s before the execution. A breaker closed onto an earthing switch that had closed 1.5 s before it.

**Cause.** Each late response made the driver open a new link and ask again, so the queue held several responses with events between them. A new link discarded only the first, and those within 50 ms of it.

**Fix.** The connection counts its links since the last synchronized one, up to 32. A link that has carried events is synchronized once one call has had more responses than that, and then a silence longer than any interval between its requests. A link with no events keeps the short rule.

**Attempts and alternatives.** Keeping a link while events arrive would avoid the duplicates, but a lost interrogation would then cost a command. Not covered: more than one old response for an earlier process.

**Cost.** At an outstation that sends events, a reconnection takes one more response time for each link that has failed. With a mock that answers in 40 ms and closes every link for 8 s before the window, the command left after 0.88 s. At 200 ms, one lost link took 1.01 s (0.40 s at 5ae720cf), and 0.3 s of such closings cost the command, with an alarm.

**Test.** `TestNoOldResponseInABacklogOfEventsCountsAsAReading`. 10 of its 12 seeds failed before, and 600 pass now.

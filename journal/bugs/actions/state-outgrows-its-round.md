# An action's state outgrew its rounds

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** 40 members could not retry after three cancellations, in an idle fleet. A key that was repeated 460 times on `busy` became a `conflict` for good.

**Cause.** Each round sent the whole state, with every note, to every member. Refused attempts counted towards the limit of its size.

**Fix.** Requests and replies carry a summary: the attempts that are not void, the few void ones that a rule needs, and the cancellations that an open attempt does not list. Only
the cancelling call sends its note. Refused attempts count towards no limit, and a node stores and loads the latest 64. A summary is an ordinary state, so 0.5.0 reads it.

**Failed attempt.** Sending the latest note with every round, for members that had missed it. The read after 16 cancellations then timed out with 40 members.

**Rejected.** Exchanging digests, with the whole state on a mismatch. Members hold different sets of refused attempts, so they would rarely match.

**Cost.** A member that misses a cancelling call and all its resends learns only the ID. Failed attempts are still all sent, because their members may have late evidence.

**Tests.** `TestRoundDoesNotGrowWithTheHistoryOfItsAction`, and `TestLargeGroupRetriesAfterManyCancellationsAndAttempts`, which takes `-large-action-attempts 400`. The search now replies with summaries.

# A cut-off member confirmed a cancellation while a retry without it switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations.

**Symptom.** `cancel` exited 0 at a member that still held the attempt as open. The others had ended it, and their retry without that member switched.

**Cause.** The cancellation of an open attempt needed no quorum, and a retry needed no answer from a member without GO. Nothing made the two meet.

**Options.** To the others a cut-off member looks dead, so either its cancellation or their retry must give way.

| Option | Verdict (by reasoning) |
|---|---|
| Every cancellation needs a quorum | Simplest, but `cancel` would fail at a cut-off member, and at a centre while a tower with most members is dark |
| The retry opens, and waits for `commit_at` | It still switches after the cancellation |
| The initiator grants the right to cancel once it has all votes | A message to each member of nearly every decision |
| Both sides keep to one window | Chosen |

**Fix.** A cancellation needs no quorum only before `commit_at`, at a member that knows of every yes, in an attempt with exactly the first group. A retry that is requested inside that window needs each left-out member to have saved it.
A veto proves that no member knows of every yes, and an attempt with a missing vote ends after `commit_at`, so the usual retry without a dead member is as before. A member of the retry holds that attempt and tests this
from its own record, so no message changed. An automatic retry counts as requested when the caller's last retry was, so a cancellation stops it even after the window.

**Failed attempt.** With only that rule, a centre's `cancel` exited 8 on real processes when half of the group went dark just after the last vote, before the news of it had spread. The centre that opened the attempt is now a witness too.
A quorum has denied the key at the opening. Inside the window a retry without a silent member needs the centres' answers, which have any stored cancellation, and a centre that a retry has asked needs a quorum.

**Cost.** A retry without a silent member is refused until `commit_at` if a centre opened the attempt and one is silent too. After a cancellation or a drain, a retry without another, silent member is refused until the attempt's `commit_at`. An automatic retry cannot drop a silent member. Outside the window a cancellation without a quorum
takes effect, and answers `timeout`.

**Tests.** `lone_cancellation_test.go` in `internal/centre`, and the variant `partitions` of `TestRandomOperatorsAndFaults`, which failed with 5 of 150 seeds before the fix.
`TestReturningMemberAsksBeforeItConfirmsACancellation` opened its retry inside the window, so its first attempt now ends by a veto.
`TestYesEndsASmallerRetryThatTheMemberHasNotVotedIn` and `TestRetryWithNoMemberOfTheFirstAttemptNeedsThemAll` cover the retries whose check precedes the attempt, or lacks its record.

**A limit.** An order that is cancelled cannot drop a dead member before its `commit_at`. `TestCancelledOrderKeepsASilentMemberUntilCommitAt` has two runs that the initiator cannot tell apart with today's messages, so it stays open (`TestKnownIssueCancelledOrderCannotDropADeadMemberBeforeCommitAt`).
In one the member is dead. In the other it has voted and heard of every yes while the rest were cut off, and confirms a lone cancellation after the retry's request. That retry would be a wrong switch.
The grant in the table above would separate the runs only for a member that died before its vote. Other builds of this wire version cancel alone without a grant, so it also needs a new version.

# A member with a short outage never learned of a cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. It stayed `pending` until the deadline, and never saw the note.

**Cause.** A relay frees a vetoed decision after 2 s, and drops what it owes to an unreachable member.

**Fix.** The member that cancels, or vetoes with a note, tells each other member directly until that acknowledges. Keeping the relay's state longer
would not cover a relay's crash, a restarted member, or the cancellation of an ended attempt.

**Cost.** At least two control messages for each member and such decision; unmeasured. The sender keeps 64 notices, in memory, for 1 h.

**Test.** `TestEveryMemberLearnsOfACancellationAfterAnOutage`.

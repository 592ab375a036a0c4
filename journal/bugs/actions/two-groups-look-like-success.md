# One key switched two groups, and the centres showed two successes

**Found by.** An independent model's audit of the journal and the manual of 5ae720cf.

**Cause.** A centre compared the groups of a key only when it saw a pending proposal, and then left the alarm to the members. It missed decisions that it first heard of later.

**Fix.** It also compares at each GO, and gives both attempts a conflicting result itself.

**Cost.** One more lookup in the centre's index for each GO with a key, outside the write path.

**Tests.** The two scripts in `repeat.txt` in which a centre learns late of both groups.

## The second switch cannot be prevented

Let run X have only the request for group A, and run Y only that for group B, with the same key. In each run, cut the other group off. Each must reach GO: its members hear each other
with no loss, and a first attempt asks nobody else. Run Z has both requests and the same cut. Every member of A has the same inputs in Z as in X, and every member of B as in Y, so both switch.

The same holds if the groups share a member that misses A's attempt, and A retries without it. To A that member is dead, and a NO-GO can be retried without a dead member.

Two attempts that share a member never both switch. The searches with two first groups check that, and reproduce both cases above.

# A retry overrode a cancellation beside one that it named

> The shorthand has since been [deleted](delayed-retry-overrides-cancellation.md), and the lost retry [fixed](retry-of-lost-spec.md).

**Found by.** Seed 91090 of `TestRandomOperatorsAndFaults`, the only failure in seeds 91000 to 91499.

**Symptom.** An operator cancelled an action at a station that was cut off. A second operator then cancelled its retry, whose members lacked the first cancellation. A further retry named only the first, and switched.

**Cause.** The shorthand adds the one cancellation that the previous attempt does not list. It counted those in the round's state, and not those that the caller named. Had the members held both, the answer would have been a conflict.

**Fix.** A retry that names any further cancellation gets no shorthand. The conflict names the missing one.

**Option.** The oracle could have allowed it, since the added cancellation had ended the attempt. But a caller who sees that attempt end can take it for the effect of the cancellation that it knows.

**Test.** The script "a retry that names a cancellation which its members lack must name the other too". Seeds 91000 to 91999 then passed.

## Two neighbours that stay open

**Seed 5060** is `TestKnownIssueRetryThatOnlyALostDiskHeldEndsItsAction`. Attempt 2 was cancelled, its initiator then lost its disk, and its only other member had no record. The action's state held the attempt, and no
node held its spec. Nothing switches. [The record's owner](../../decisions/record-owner.md) has the two options, of which one is unsafe and the other needs a new index.

**One key with two groups** that share no member, and that no centre hears of in time, switches twice. Each group has the same messages as in the run without the other request, in which promise 2 requires GO.
Only a node outside both groups could order them, such as an owner for each key. Every first attempt would then need a round to that node, and no group could decide while it is cut off.
The script "one key with groups that share no node is two actions" pins this.

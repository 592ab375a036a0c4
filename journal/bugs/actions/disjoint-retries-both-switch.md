# Two retries with disjoint groups both switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of f96d07f.

**Symptom.** It happened in 62 of 209 such pairs under load.

**Cause.** No station held both retries.

**Fix.** A retry claims no level until a quorum of the first attempt holds it, as a vote or in `Record.Retries`. A station lists its attempts only after that write, so of two retries at least one sees the other. The earlier yields. The search follows `retry_of` and every tag across stations, which also links retries of 0.2.0 and reused keys.

**Attempts and alternatives.** Asking without saving fails once the first retry's members go dark. Without a quorum, the two sides of a partition each look dead to the other, and both would run.

A tie first went to the initiator. One key can open a first attempt in each half of a partition, and both halves then retried, so it now goes to the lowest ID (`TestOneHalfOfAPartitionRetriesAKeyThatBothHaveOpened`). A group of two first kept the initiator, and one key that was opened and retried at both of its members switched twice. Each member sees the same as in a run in which the other is dead, so at most one of them may go on alone.
With a key that is now the lower ID (`TestOneMemberOfAPartitionedPairRetriesAKeyThatBothHaveOpened`). The higher ID can then not replace a dead partner, and its NO-GO exits with 13. The lower ID can only as the initiator: see [the mixed pair](mixed-pair-switches-twice.md).
A centre as a third voter would serve both. It was not built: fleets without a centre need this rule anyway, and each retry, cancellation and denial in a pair would depend on one centre.

**Cost.** A retry is refused while most of the first attempt is silent. Each left-out member makes one write.

**Test.** `TestOneOfTwoRetriesWithDisjointGroupsSwitches`, `TestLeftOutMembersRememberARetryAcrossRestarts`, `TestRandomRetriesWithChangedGroupsSwitchAtMostOnce`. The last failed with 27 of 80 seeds before the fix, and with none of 1,500 after it. No test has a link of 0.2.0 that only a left-out member holds.

# A member without GO refused a permitted retry after a split

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of f96d07f.

**Symptom.** Every member with GO had reported `failed`, and only those members opened the retry.

**Cause.** The proof was derived from `confirmation`, which a member without GO does not have. Nor did it ask for results.

**Fix.** The proof comes from the member sets at every member, and all members of a split gather its results.

**Attempts and alternatives.** None.

**Cost.** Members without GO ask for the results of a split. Unmeasured.

**Test.** `TestEveryMemberOfAFailedSplitHasTheProofForARetry`.

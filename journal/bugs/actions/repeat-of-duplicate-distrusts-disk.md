# The repeat of a duplicate made a station distrust its intact disk

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. After a restart the station then skipped an unrelated GO. A later test found a false `missed` for a key that had expired at the initiator only.

**Cause.** A member named the station's own decision, and the station took that for a lost write without looking for the record.

**Fix.** `recoverKeyOwner` does nothing if the station holds the record or may have pruned it. It costs nothing.

**Test.** `TestRepeatOfADuplicateLeavesTheDiskTrusted`. The case on real processes passed with this fix. Its set-up needs a second retry to be opened, which
the later check of retries refuses, so the test writes the two members' differing reasons to their disks.

# The key of a decision in a dropped block is `unavailable`

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** The rerun of such a step exits with 8 at that station, although the other member holds the decision. If the record was of 0.1.0, new keys with its action text and group are refused too.

**Cause.** The repair keeps the index entries of the lost records. A lookup reads the record that an entry names, and a read in the lost range is an error.

**First left open.** The refusal [ended with retention](../storage/dropped-range-never-expires.md). Deleting the entries would end it at once, but they were the station's last sign that the action may have switched.
For a record of 0.1.0 the members hold no key, so asking them would not replace that sign, and the refusal could become a second switch. The plan was to keep the entries, and ask the members for the ID that one names.

**Fix.** The repair rebuilds the index from the records that are left, so the station is in the state of a replaced disk, and one set of [rules](../../decisions/actions.md) covers both.
It asks the members about the key, and counts in no quorum. Those rules already refuse a repeat of 0.1.0 whose initiator has lost its key. Keeping the entries would have needed a third state, between known and lost, in every lookup.

**Test.** `TestRepairLeavesNoIndexEntryOfADroppedRecord`.

# A key from a234a0f switched again at another member

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of the upgrade, once.

**Symptom.** An order switched under a234a0f. After the upgrade the same request and key, sent to another member, switched it again: 4 of 4 orders on real processes.

**Cause.** A key's tags come from its digest in the decision's ID. The IDs of disk format 1 are random, and only the initiator stored the key.

**Fix.** The initiator also indexes such a record under the request tag of its stored key (`Record.ListIndexTags`). A repeat has the same group, so it needs that station's YES.
It ends as `duplicate`, and the search of its action returns the decision that switched.

**Incomplete attempt.** With the index alone, a later repeat at the first initiator returned the duplicate. That station now prefers its own record.

**After a disk loss.** An independent model's test of dbb088a switched such a key again once its initiator's disk was replaced. No station then has the key, so a repeat equals a new order with that text and group.
A caller's key for them is now a `conflict` at a station, until retention deletes the decision. A generated key, a retry and a centre's request still open: `TestKeyOfFormat1OpensNothingAfterItsInitiatorHasLostItsDisk`.

**After a NO-GO.** The same test found a vetoed key free at another member. The initiator compared only the IDs' digests, and now also its stored key: `TestVetoedKeyOfFormat1SwitchesNothingAtAnotherMember`.

**Cost.** One more digest for each write of a record with a key at its initiator. Not measured.

**Tests.** `TestKeyOfFormat1SwitchesNothingAgainAtAnotherMember`, `TestKeyOfFormat1SwitchesOnceIfItsDecisionIsStillLive`, `TestMigrationIndexesKeysOfFormat1ForRepeatsAtOtherStations`. All failed before. On real processes 0 of 4 orders switch again.

## While the initiator is down

An independent model's test of ea77f21 repeated such a key with its initiator down. The repeat was an ordinary NO-GO with exit code 3, and its retry without the initiator switched again.

The other members cannot tell that repeat from a new order with the same text and group. They now index a GO of format 1 by those two, and open a request with a key only once that decision's
initiator answers. Until then it is `timeout`, with exit code 12. Such a request needs that station's YES in any case, but it no longer gives a NO-GO to retry. It costs one more read for each request with a key.
An initiator that fails between its answer and its vote still leaves an ordinary NO-GO. `TestKeyOfFormat1OpensNothingWhileItsInitiatorIsDown` shows the fix.

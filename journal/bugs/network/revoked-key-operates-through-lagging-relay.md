# A revoked key still switched equipment at stations that had the revision

The open parts of this entry have since been [fixed](replaced-key-votes-and-queries-through-lagging-relay.md).

Found by an independent model's test on real processes, with field relays and with wired ones. Each case passed once the relays had the revision too.

**Cause.** A revocation ended sessions, but a station has no session with most of the nodes whose word it takes. A relay with the previous file, because it
has no signers or has refused the revision, went on speaking for the key.

| Case | Seen | Fix |
|---|---|---|
| A station opens a decision for later, and is then removed | The relay merged its claims, and both other members switched 40 s after the proposal | A change of the fleet marks each live decision that loses a member's key. The station votes no while it can, and otherwise claims no further level. That equals a cut link and does not depend on K |
| The only centre is re-keyed | The old key's calls reached the members through the relay, under the same ID. All four orders switched | A centre's forwarded order has an 8-byte MAC from the pair's static keys. A direct one needs none |

**Dropped.** A MAC on every forwarded message of a centre, which would also stop the old key's queries. With those 11 bytes, `TestControlMessagesLeaveRoomForGuaranteedDecisions` lost one decision of 59
under urgent checks. Charging them, or the relayed copy, to the centre's pacing did not help. That case is marginal without them too: one of 15 seeds lost a decision, outside the five that the test runs.

**Not built.** The relay could add a fingerprint of the key that it has authenticated. That would cover every source, but would cost bytes in each forwarded message, and a stolen relay key could still name a centre.

## A decision that opens after the revision

An initiator that lagged too sealed the threshold for the old key, so the unchanged program could vote with it. A member with the revision joined, and executed. A removal was safe, since that member lacks the name.

**Fix.** The seal covers the members' public keys besides their names. It adds no byte. A member whose file has another key for any member stays out, and counts the proposal in `specs_rejected_total`.
While a routine replacement of a key spreads, groups with that station therefore end in NO-GO, as they do for a rename. `TestMemberWithTheRevisionHasNoGoOnTheVoteOfARevokedKey`.

**Open.** If only the relay lags, the seal is for the new key. A modified program can still vote without the threshold, and that relay counts it
(`TestKnownIssueLaggingRelayCountsTheVoteOfARevokedKeyThatIgnoresItsSeal`). A digest of the keys in each offer would let the relay refuse. It was not built: it costs about 4 bytes of every offer,
and the runbook removes a stolen key's row, which is safe.

## The same test, on publishing

| Case | Seen | Fix |
|---|---|---|
| A second operator builds from a list that still has the stolen key | `publish` printed `restored`, exited with 0, and the key opened a decision | It asks before a restoration or a re-key. A check of the file's ancestors would not help: a stale list over the newest file does the same |
| A revision is undone | It had the digest of the earlier file, so `publish` exited with 0 while a dark station had the undone file and had not reported it | The digest of a file with signers covers its serial number |
| Two centres publish at once | The fleet kept two files with one serial number. A successor of one was refused by the holders of the other, for its lower `next_id` | None in the nodes. A build with both changes reaches all, and the error no longer promises a catch-up |

**Tests.** `TestRevokedKeyEndsItsDecisionsThroughALaggingRelay`, `TestRevokedCentreKeyGivesNoOrderThroughALaggingRelay`, `TestUndoOfASignedFileHasANewRevision`, `TestRunbooks`.

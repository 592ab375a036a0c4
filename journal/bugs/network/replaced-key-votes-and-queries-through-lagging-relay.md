# A replaced key could vote and query through a lagging relay

- **Found by:** an independent model's test, as the part of [an earlier bug](revoked-key-operates-through-lagging-relay.md) that stayed open.
- **Symptom:** A modified program with a member's previous key voted, and the group executed. A centre's previous key still had its queries answered.
- **Cause:** A relay cannot read a seal, and only a centre's orders had a MAC. The destination also handled a forwarded message whose source its file lacked.
- **Fix:** A build records each replaced key as `rekeyed`. An offer with such a member has a digest of the members' keys, and a relay with other keys refuses it. Every forwarded control message of such a node needs a MAC, and one of an unknown source is dropped.
- **Not built:** A MAC on every message. Nodes of 0.5.0 send none, so a receiver could not require it, and a thief would leave it out. A relay that merely invites no member would still forward the claims of a field relay with the replaced key.
- **Cost:** 7 bytes in each such offer and 11 in each such packet, and none elsewhere. While a relay lacks the revision, requests for such a group are `busy`.
- **Limits:** A relay of 0.5.0 neither checks nor forwards the digest. A node of 0.5.0 whose key is replaced sends no MAC, so only its direct messages arrive. A stolen relay key can still speak for others at a lagging relay, like any lying relay.
- **Tests:** `TestLaggingRelayCountsNoVoteOfARevokedKeyThatIgnoresItsSeal`, `TestReplacedKeyGetsNoAnswerThroughALaggingRelay`, `TestGroupWithAReplacedKeyHasGoOnceItsRelaysHaveTheRevision`, `TestReplacedKeysStayOnRecord`.

# An initiator panicked when it lost its relay

**Found by.** An independent model's test of ea77f21, once, under kills, cuts and clock faults.

**Symptom.** A nil dereference in `Member.awaitsRelay`.

**Cause.** The origin of an offer outlives a member that closes before the relay has accepted it. The member's own invitation then creates a placeholder with no spec, for 20 s.
If the relay became unreachable in that time, the origin asked the placeholder when it closes. The check came with the fix for restarts of all relays.

**Fix.** `awaitsRelay` tests the claim first, and only a member with a spec has one. The other uses of the spec follow a claim or an owner.

**Cost.** None.

**Test.** `TestOriginOutlivesItsMemberWhenTheDistributorIsLost` panics with the same stack without the fix. The panic was not repeated on real processes.

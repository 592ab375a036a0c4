# A restarted relay forgets the slow path between two lost relays

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** Both relays of a slow path between two other towers were down, and the initiator's relay restarted. Its plans then lacked the path, and 2 or 3 of 12 admitted decisions ended NO-GO without loss. Without the restart all were GO.

**Cause.** The lost relays' last reports are only in the memory of the other relays, and a deputy neither measures nor reports paths.

**Fix to try.** Let a deputy measure and report its tower's paths. That would also cover a path that slows while the initiator's own relay is down, and one that [heals](bug-healed-path-of-lost-relay-lengthens-plans.md).

**Test.** `TestKnownIssueRestartedRelayForgetsThePathBetweenTwoLostRelays`.

# A restarted relay forgets the slow path between two lost relays

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** Both relays of a slow path between two other towers were down, and the initiator's relay restarted. Its plans then lacked the path, and 2 or 3 of 12 admitted decisions ended NO-GO without loss. Without the restart all were GO.

**Cause.** The lost relays' last reports were only in the memory of the other relays, and a deputy neither measured nor reported paths.

**Fix.** A deputy [measures and reports](no-go-on-slow-path-while-relay-is-down.md) its tower's paths while its relay is unreachable.

**Cost.** The relay's idle traffic, at the deputy.

**Test.** `TestRestartedRelayLearnsThePathBetweenTwoLostRelays`.

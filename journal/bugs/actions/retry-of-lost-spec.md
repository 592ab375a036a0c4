# A retry that only a lost disk held ended its action

**Found by.** Seed 5060 of `TestRandomOperatorsAndFaults`.

**Symptom.** A conflict named the latest attempt, and a retry of that attempt was refused, since no node had its spec.

**Cause.** Only the spec led from an attempt to its action.

**Fix.** A node remembers, in memory, which action each attempt in its conflicts belongs to, and tells a member that asks for the spec. The retry takes its number and its
cancellations from the action's state. A caller that comes after a restart gets the conflict once more, so no index on disk is needed.

**Test.** `TestRetryThatOnlyALostDiskHeldCanBeRetried`.

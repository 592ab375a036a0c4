# A resolution needed no entry for a member that had executed late

**Found by.** An independent model's test of ea77f21.

**Symptom.** A member's machine was paused just after `execute`, so it became `missed`, and its controller never reported. The centre named it in `failed_by`, and `resolve` closed every alarm without its position. The resolution counted it as not switched, which is a proof for a retry.

**Cause.** `missed` has two meanings: no controller took `execute`, or one took it and may have been late. Only the member's own record tells them apart, and the centre took both for "not switched". A report that was built from an event also dropped the distinction.

**Fix.** A centre counts a missed member as not switched only on that member's own word that no controller took `execute`, or on a result. Otherwise the member is `unreported`. A member that recovers `missed` from its group after a disk loss cannot give that word.

**Attempts.** The first version also discarded another member's report of a `failed` result once `missed` arrived. Under load with disk losses a centre then went from `failed` back to `pending`. It now drops only what one report lists as both.
Requiring an entry for every missed member would have been simpler, but refuses the usual resolution of a controller that was merely disconnected.

Stations had [the same mistake](../station/late-member-named-as-failed.md).

**Cost.** A centre shows `missed` without `failed` until the member's own report arrives. A station of ea77f21 keeps its `failed` alarm after a resolution that enters a late member as switched.

**Test.** `TestResolutionNeedsAnEntryForAMemberThatMayHaveExecutedLate`, `TestMissedExecutionThatTheGroupRestoresMayHaveBeenLate`, `TestFailedResultFromAnotherMemberOutlastsAMissedExecution`.

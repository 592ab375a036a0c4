# `resolve` returned before reachable members had the resolution

**Found by.** An independent model's check of recorded load on ea77f21, in which an accepted resolution was on no node at the end.

**Symptom.** One member failed, and an operator resolved the decision 3 s later while another's result was missing. The call succeeded in 0.14 s, and no member saved anything, so their interlocks stayed. The centre was restored from a backup 4 s later, and the resolution was gone.

**Cause.** A member refused a resolution for as long as its engine gathered results, up to 12 s. The centre took the refusal for an answer, and left the rest to its background delivery.

**Fix.** The member hands the decision to its reconciler, and saves the resolution. If that waits for a write it does not answer, and the centre repeats its call.

**Cost.** That member asks its group for the missing results itself, in place of waiting for the route.

**Test.** `TestMemberThatAwaitsResultsSavesAResolution`.

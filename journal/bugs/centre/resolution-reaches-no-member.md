# A resolution reached no member, and was not listed as undelivered

**Found by.** An independent model's test of dbb088a, on real processes.

**Symptom.** One member was down at the proposal, and the initiator lost its disk. `resolve` succeeded, but the initiator's controller kept its interlock, and the other centre its alarm.

**Cause.** A member without a record counted as served. A centre supplied a decision only once some member had closed it, so no member could get one.

**Fix.** A centre also supplies a resolved decision, without a threshold if it has none. A member that gets a resolution for a decision that it has looked up in vain asks the centres once more.
With the first change alone, the member answered from the result of its earlier lookup.

**Cost.** Such a member is in `undelivered` until it has fetched the decision.

**Tests.** `TestActionScripts/alarms/no_record`, and `TestActionScripts/alarms/partner_is_down` for a lookup of the catch-up, which the first fix left out.

# A resolution reached no member, and was not listed as undelivered

**Found by.** An independent model's test of dbb088a, on real processes.

**Symptom.** One member was down at the proposal, and the initiator lost its disk. `resolve` succeeded, but the initiator's controller kept its interlock, and the other centre its alarm.

**Cause.** A member without a record counted as served. A centre supplied a decision only once some member had closed it, so no member could get one.

**Fix.** A centre also supplies a resolved decision, without a threshold if it has none. A member that gets a resolution for a decision that it has looked up in vain asks the centres once more.
With the first change alone, the member answered from the result of its earlier lookup.

**Cost.** Such a member is in `undelivered` until it has fetched the decision.

**Tests.** `TestActionScripts/alarms/no_record`, and `TestActionScripts/alarms/partner_is_down` for a lookup of the catch-up, which the first fix left out.

## Calls that accumulated at a stalled disk

A centre repeats a resolution until the member has saved it, and each repeat waited for the sync with no timeout. With two centres and a stall of 5 minutes, 251 calls were waiting on the virtual clock.
A call now ends after 6 s and leaves its write queued, so at most 6 wait for one decision. A limit on all of a station's calls would have let resolutions keep out pings and reads.

The same stall kept each call that an API client had abandoned, since only the end of a sync cleared the list. Abandoning a call now does so.

# Removing a member closed the alarm of its partial switch

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A member died after GO, and its row was deleted. The other member's status showed no alarm, with no report and no resolution.

**Cause.** `unconfirmed` counted only while an unreported member was in the fleet file, and a test demanded that. It also ended with the retention period.

**Fix.** It ends with the results or a resolution. Only a centre resolves, so in a fleet without one it still ends when the record expires.

**Tests.** `TestUnconfirmedStaysOpenAfterTheMemberLeavesTheFleet`, which replaces the test of the opposite.

# A replaced disk did not get back its result or its conflicting result

**Found by.** An independent model's check of recorded load on ea77f21.

**Symptom.** After a disk loss a station stayed `unconfirmed`, with itself unreported, although the centres showed `completed`. Another no longer showed its `conflicting_result_by`.

**Cause.** A centre answered a recovering station only with what each member had reported itself. A member's report is batched, so a disk that is lost just after the execution takes it along, while the initiator's `completed` arrives.
The station did recover its conflict into the group's set, but its view read only its own flag.

**Fix.** A centre's answer includes each `switched` that it knows from any member. The view reads both places. Neither has a cost.

**Limit.** A result that was lost with a disk before any other node had it leaves the same messages as one that was never reported. The group stays `unconfirmed`.
A restored copy whose record was already finished asks nobody, so it lacks a later conflict. The other members and the centres keep it.

**Test.** `TestCentreRestoresAResultThatOnlyAnotherMemberHasReported`, `TestReplacedDiskRegainsItsConflictingResult`.

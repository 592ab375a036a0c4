# A corrected step failed at an initiator that lacked its refusal

**Found by.** An independent model's test of the saved refusals, on real processes.

**Symptom.** A centre refused a step. Its rerun with one more member exited with 13, and advised a cancellation that would have ended the key. 5ae720cf switched.

**Cause.** The centre asked the new member to open. That had not saved the refusal, so it gave no conflict for the client to answer, and the others ended the attempt as `refused`.

**Fix.** `propose` then reads the action, which passes the refusal to the initiator, and repeats the request once. The repeat keeps the command's start time, so it still names only an older refusal.

**Rejected.** A check at the centre before each opening would miss a station that takes the request itself, and would answer `conflict` to a request that is still infeasible.

**What remains.** Such a station cannot date the refusal, so its first rerun exits with 10. An initiator of 0.5.0 never names one.

**Tests.** `TestProposeRepeatsAnAttemptThatTheMembersHaveRefused`.

The same test found that exit code 12 told a caller with a generated key to repeat at the same node, which is `invalid` without that station's name. The message now asks for it.

# A lost disk with slow clocks turned `go` into `no_go` and `all_no_go`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A retry then switched that member again.

**Cause.** By the wall clock the decision was newer than the start, so the station concluded that the proposal had never arrived.

**Fix.** A missing record proves nothing of the group, and counts as an abstention (abstention-after-rollback.md). A member that has seen every YES says so, which shows a disk without that vote to be behind whatever the dates. The outcome is then `unknown`.

**Attempts and alternatives.** Monotonic ages would not survive the other member's restart. If that member has restarted too, its disk does not say that it saw every YES. The station may then save `no_go`, but the group stays `uncertain`.

**Cost.** One flag in an existing byte.

**Test.** `TestMissingRecordOfACountedVoteIsUnknown`.

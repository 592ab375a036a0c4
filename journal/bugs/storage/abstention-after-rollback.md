# After a rollback `go` became `abstained`, and a retry switched again

**Found by.** An independent model's test of f96d07f.

**Symptom.** A station that was restored from a snapshot during an outage saved `abstained`, although its group held `all_go`. If it had switched alone, the group became `all_no_go`.

**Cause.** It abstained after 1.5 s without any answer, and stations and centres counted an abstention as a NO-GO.

**Fix.** It stays `recovering` until a member with an intact disk answers. An abstention proves `all_no_go` only if every member's disk has no YES or a level below K-1. Otherwise the group stays `uncertain`, with an open alarm, until a resolution enters that member's position.

**Attempts and alternatives.** Never counting abstentions would leave every open decision uncertain after a tower's power failure. That run has the same disks as a rollback of every member, which therefore stays a limit. Waiting for all members would leave a station `recovering` for as long as any other is dead.

A crash at K-1 and a rollback from K to K-1 leave the same disks, so `abstained` can still be wrong. No retry then switches.

**Cost.** A restarted station has no outcome while it is cut off, in place of 2 s. A crash that leaves the others at K-1 now needs a resolution before a retry. Its frequency is unmeasured.

**Test.** `TestAbstentionOfAMemberThatSwitchedAloneAllowsNoRetry`, `TestRollbackDuringAnOutageRecoversGo`, `TestAbstentionLeavesTheGroupUncertainAndNeedsAManualResult`. Earlier tests, and the checker's rule `late_result`, required the abstention without an answer and the `all_no_go` after it. They now require the new states. The adversary `disk-failure` relied on that abstention to see its victim's outcome, and now reads the disk.

**Both members of a pair rolled back.** An independent model's test of the fix saw a reported `go` become `abstained`: each member took the other for an intact disk. A centre still held the GO, but was asked only after a known loss.
It is now asked before every abstention, and in the search for a missing record, and its answer can prove the disk behind. A silent centre delays an abstention to the usual 1.5 s, or by 1.5 s after an outage.
Waiting for it without limit would make centres necessary. With no centre in reach, this stays [undetectable](../../decisions/undetectable-faults.md).
`TestCentreRestoresGoAfterRollbackOfBothMembers`, `TestCentreRestoresGoAfterRollbackOfBothMembersToBeforeTheDecision`.

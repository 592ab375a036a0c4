# A state point said "nothing has switched" after a switch

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** A valid 4 over an unresolved partial switch, after a retry with a smaller group, with a nearly full disk, and in an overload. After a command that opened nothing, the point stayed invalid for good.
- **Cause:** The point dropped every decision before the newest one that might have switched, even if that one later proved NO-GO. It took only decisions with exactly its members, searched only two hours, also after a read error, and was valid by default.
- **Fix:** It keeps each unresolved incident of any age, and follows every group that shares a member. It is valid only with [current reports](../../decisions/centre-coverage.md), which also rule out an unanswered command. One scan at the start serves all points, and a read error loses nothing.
- **Alternatives:** For a smaller group that has switched, 3 would hide the member that was left out, and 5 would ask for a resolution that no alarm permits. The point shows an invalid 3.
- **Cost:** Points are invalid during an overload. A damaged table in the two hours before a start invalidates all of them, where it did only those of its members.
- **Tests:** `state_point_test.go`, `TestStatePointKeepsNoEarlierNoGoInAnOverload`.

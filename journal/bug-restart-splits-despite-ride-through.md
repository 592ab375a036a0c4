# A short restart splits decisions despite `ride_through`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member that is down for 1 s splits 1 in R decisions with `ride_through: 10s`. The bound holds, and the split raises its alarm.

**Cause.** A restarted member adopts no level, so the others stay one ahead.

**Status.** Open. Letting the member adopt that level was not built: a node that crashed before deciding must report `abstained` and never execute.

**The attempt that was undone** (03bb706, e6440ae, 0348c33). The restarted member announced its level, and the open members returned to it.
In the exhaustive search the bound stayed 1 of R. The search refuted two versions: restarted members that returned too changed their outcome, and a
return that lowered the closing time let members execute at different times. The third version passed, but a level on disk could now fall:

- A restore of a copy from before a return turned `no_go` into `go`. That was repaired for a noticed restore, and not for a block-level rollback.
- An independent model's test of 7270fe5 rolled back the announcing member. A member with an intact disk then reported a false `all_no_go`, and another a false `all_go`.
  On an earlier commit a retry then switched again. f96d07f passes the same test.
- The same test still split groups with one restart: when the restarted member was one level ahead, and when 40 announcements took too long.

So the rule prevented only some of these splits, and gave wrong answers that are worse than they are.

**Left to try.** Open members could adopt an announced higher level, which lowers nothing. A return would need group proofs from the highest level that was ever heard of.

**Test.** `TestKnownIssueRestartWithinRideThroughSplits`.

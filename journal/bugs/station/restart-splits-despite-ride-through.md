# A short restart splits decisions despite `ride_through`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member that is down for 1 s splits 1 in R decisions with `ride_through: 10s`. The bound holds, and the split raises its alarm.

**Cause.** A restarted member adopts no level, so the others stay one ahead.

**Status.** Open. No fix exists that keeps promise 4, by which a saved outcome never flips, and a node that crashed before deciding abstains and never executes.

**Two runs.** Take a run with no fault, and the first moment at which some member A has finally decided GO. Members do not write their disks at the same instant, so
another member B has not decided yet. In the first run B goes on. In the second it crashes at that moment, for a second. A has decided before the runs differ, so it has GO in both, and in the second B must abstain.
This holds for every protocol, and for any `ride_through`. A protocol can only hide that moment, as the secret threshold does.

**A rule at the same bound, rejected.** A restarted member that is still open could adopt the one level that its earlier claims allow, and claim none. All members then end at the same level once links heal.
In the five default sizes of the exhaustive search, the best strategy against it splits 1 of R thresholds, and no invariant breaks. But a node that crashed at level K-1 would then switch after its restart, which is what promise 4 rules out.
That promise comes from the users, and `ride_through` does not, so the documents now say that `ride_through` covers links and relays only.

**The attempt that was undone** (03bb706, e6440ae, 0348c33). The restarted member announced its level, and the open members returned to it.
In the exhaustive search the bound stayed 1 of R. The search refuted two versions: restarted members that returned too changed their outcome, and a
return that lowered the closing time let members execute at different times. The third version passed, but a level on disk could now fall:

- A restore of a copy from before a return turned `no_go` into `go`. That was repaired for a noticed restore, and not for a block-level rollback.
- An independent model's test of 7270fe5 rolled back the announcing member. A member with an intact disk then reported a false `all_no_go`, and another a false `all_go`.
  On an earlier commit a retry then switched again. f96d07f passes the same test.
- The same test still split groups with one restart: when the restarted member was one level ahead, and when 40 announcements took too long.

So the rule prevented only some of these splits, and gave wrong answers that are worse than they are.

Adopting an announced higher level lowers nothing, but helps only where the restarted member was ahead. A crash nearly always leaves it behind, since its last claim lets the others rise.

**Test.** `TestKnownIssueRestartWithinRideThroughSplits`.

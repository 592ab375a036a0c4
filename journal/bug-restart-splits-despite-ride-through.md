# A short restart split decisions despite `ride_through`

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member that was down for 1 s split 1 in R decisions with `ride_through: 10s`.

**Cause.** A restarted member adopts no level, so the others stayed one ahead.

**Options.** Letting it adopt that level was not built. A node that crashed before deciding must report `abstained` and never execute.

**Fix.** It announces its level, and the open members return to it. docs/proof.md has the argument, and the exhaustive search delivers any announcement at any time.

**What the search refuted.** The bound was 1 of R in each version.

1. Restarted members returned too. A member reports GO at level K with no further write, restarts with a slow clock, and returns: its outcome changes.
2. A return lowered the closing time at once, while the disk still held K. Only 3 members with 3 rounds showed that.

**A bug that the fix caused.** A simulated restore of a copy from before a return turned `no_go` into `go`. Level K on a disk that is known to be old now proves nothing, so the
group must supply that outcome (`TestRestoredCopyAtThresholdDoesNotTurnNoGoIntoGo`). An unnoticed block-level rollback to that moment still changes it
(`TestKnownIssueRollbackOfReturnTurnsNoGoIntoGo`). Without returns, that decision would have split anyway.

**What remains.** By the first counterexample, a restarted member at K cannot tell whether it has reported GO. So two members that restart at K-1 and K still split.

**Cost.** One message and one answer for each other member and 24 open decisions, within the budget for control messages. Not measured.

**Test.** `TestRandomRestartWithinRideThroughNeverSplits` crashes a member at level K-1: 98 of 100 seeds failed before.

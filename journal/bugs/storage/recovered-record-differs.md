# A record read otherwise after a disk loss or a restore

**Found by.** An independent model's tests of 5ae720cf, and the check of the promises.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `abstained` became `no_go` | The first member's `all_no_go` was saved as the station's outcome | It first waits for each centre that answers, for at most 30 s | `TestAbstentionOutlastsADiskReplacement` |
| `opened_by` was lost, and then at a centre that refilled | Only the initiator and the centres have it | The initiator asks the centres, whose answer has it as an appended field | `TestInitiatorGetsItsCallerBackAfterADiskReplacement` |
| A station that was restored to before its cancellation showed `yes` and `abstained` | Members keep no report in a unanimous group | A member that knows the author of a veto returns it to that author, which proves the lost write | `TestStationThatIsRestoredToBeforeItsCancellationShowsNo` |

**Rejected.** Showing no vote for every abstention at level 0 would hide a confirmed `yes` after each plain crash.

**Cost.** Each recovered NO-GO, and each recovered decision of the station's own, needs one request to each centre. A NO-GO is written twice.

**What remains.**

- With no centre in reach, an abstention still becomes `no_go`. A station that had abstained and one that had NO-GO get the same answers from the members. `unknown` for both would leave every recovered NO-GO unsettled.
  Telling every member of each abstention would fix it, but makes members fetch decisions that they never saw, and members of 0.5.0 never acknowledge it. Neither was built (`TestKnownIssueAbstentionBecomesNoGoAfterADiskLossWithoutACentre`).
- With `max_skew`, a recovered GO shows the group's last `execute_at`. No other node stores a member's own window, so a fix needs a new field in reports and in the centre's database.
  Omitting the time was rejected: a controller orders its interlocks by it, just after such a loss. `gonogo get` adds "or earlier" (`TestKnownIssueRecoveredGoLosesItsSkew`).
- A member that has left the fleet shows as its ID, which is no other value. Its name would need a copy in each answer.

# Exit codes said that nothing had switched for a step that had

Found by an independent model's test of f96d07f.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A rerun after a retry | The code described one attempt | The command asks for the state of the action, and the node asks the members | `TestNoGoOfAnActionThatSwitchedInARetryIsUncertain`, `TestEveryNodeFindsTheRetryThatSwitched` |
| A rerun after a member left the fleet | Validation came first | The key is looked up first | `TestRepeatReturnsItsDecisionAfterAMemberHasLeftTheFleet` |
| A rerun after a disk loss | Silence counted as an unused key | It is `timeout` | `TestRepeatAfterADiskLossNeedsTheAnswerOfAMember` |
| A resolution as switched | It was ignored | Exit code 15 | `TestNoGoThatWasResolvedAsSwitchedIsAnAlarm` |
| SIGQUIT | Go's runtime exits with 2 | The process ends by SIGABRT | `TestFatalSignalGivesNoExitCode` |
| The limit of waiting requests | Every `busy` gave 6 | It gives 8 except in `propose` and `plan` | `TestBusyAnswerAboutAnExistingDecisionIsUnavailable` |

**Failed attempt.** The first fix trusted a station's own disk when members were silent. An independent model showed a wrong 3 at a member that a retry had left
out, and wrong 2 and 7 for a further retry there. Those answers now need a quorum, and an unknown `--retry-of` exits with 9:
`TestCutOffMemberDeniesNoRetryThatItNeverHeardOf`, `TestRefusedRetryAtALeftOutMemberIsAConflictAfterASwitch`, `TestRetryOfADecisionThatTheStationLacksIsNotFound`.

**Cost.** Exit codes 3 and 4, and the refusal of a retry, take one round trip to the members more, or about 1 s if one is silent. Without a quorum a NO-GO exits with 13.

**Still open.** A station whose disk was replaced unnoticed can refuse a rerun. It cannot tell that disk from its first, and making every refusal of a new
station wait for the members, or be indeterminate without them, was rejected. `TestKnownIssueRerunIsRefusedAfterAnUnnoticedDiskLoss` shows it.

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

**Cost.** Exit codes 3 and 4 take one round trip to the members more, or about 1 s if one is silent.

**Still open.** A station that hears from no member of the attempt that switched trusts its own disk, although a retry may have left it out unnoticed, or
its disk may have been replaced unnoticed. It cannot tell either from an ordinary NO-GO with dead members, and answering 13 to all of those was rejected.
`TestKnownIssueIsolatedStationDeniesARetryThatItNeverHeardOf` and `TestKnownIssueUnnoticedDiskLossDeniesASwitchWhileEveryMemberIsSilent` show both.

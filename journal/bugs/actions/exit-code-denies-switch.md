# Exit codes said that nothing had switched for a step that had

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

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

**Refusals.** A station that had missed a step, or whose disk was replaced unnoticed, still refused the rerun with 2, 6 or 7. It cannot tell a new disk from its first, so only the members can deny the key.
A node now asks a quorum before each such refusal. For a group with an unknown name the members search the tags of every likely initiator.
Asking before every `busy` would slow each earlier client in overload, since all send a key. So the client says in a header whether it generated the key, and without the header only `busy` stays local.
Counting an unknown name as a silent member would make a misspelt name in a group of two indeterminate for ever. A node therefore also asks the 64 nearest stations, each as the unknown member, for up to 1 s (`TestRerunIsNotInvalidIfOnlyARenamedMemberHoldsTheStep`).
A later test got exit code 2 at a station that knew of its lost disk, while the renamed holder was down. With no intact known member, a silent one of those stations now gives `timeout`, also for a misspelt name (`TestRerunAtAReplacedDiskTimesOutWhileARenamedMemberIsDown`).
If the holders are removed, the run equals one with a misspelt name. If the loss looks like a first boot, a silent renamed holder still gives `invalid` (`TestKnownIssueRerunIsInvalidAfterAnUnnoticedDiskLossWhileARenamedMemberIsDown`).
By reasoning, `timeout` there would also answer every misspelt name in a new fleet that has one station down.
A caller's key costs a refusal one round trip, 0.5 s with a silent member, and `timeout` after 4.5 s without a quorum.
In one run of 10 real stations on 256 kbit/s links at 100 requests a second, `busy` took a median of 0.78 s and at most 1.1 s with `repeat` (289 refusals), and under 0.01 s and at most 0.32 s otherwise (744). None became `timeout`.
Tests: `TestRerunAfterAnUnnoticedDiskLossAndARenameIsNotRefused`, `TestNodeThatMissedASwitchedStepDoesNotRefuseItsRerun`, `TestBusyDeniesAnEarlierDecisionOnlyWithAQuorum`, `TestRefusalOfAnUnusedKeyIsPrompt`.

An independent model's test of ea77f21 got 2 for a rerun after a member had become `relay_only`. The search now treats it like a removed one (`TestRerunIsARepeatAfterAMemberHasBecomeARelay`).

# A centre that was down named the healthy side of a cut

The rule of this section has been replaced: see [below](#name-nobody).

**Symptom.** Two of five members, the initiator among them, were cut off while the centre was down. `held_up_by` then named the other three.

**Cause.** Each side of a cut names the other. Only the time of their reports shows which side had a link, and a centre that was down or refilled has no such time.

| Option | Verdict |
|---|---|
| A flag in the report, that another centre acknowledged it in time | It needs a second centre, and a refill has no flag |
| Name nobody without a timely report | Loses the usual case, one dead member, from every refilled history |
| **Without a timely report, name only fewer than half of the group** | Chosen. It extends the rule for one member that names all others |

If a majority is cut off together and can still talk among itself, such a centre names the minority, which that majority could not reach.

**Test.** `TestActionScripts/held_up_by/larger_side`.

## Name nobody

Five stations on the virtual clock were cut in 256 ways: 8 sets of members, alone or together, at 4 times and for 4 to 70 s. That gave 202 NO-GO.

| The centre | Rule | Only members that were cut off | A healthy member | Nobody |
|---|---|---|---|---|
| Was down, or was refilled (each) | Fewer than half | 48 | 24 | 130 |
| Was down, or was refilled (each) | Nobody without a timely report | 0 | 0 | 202 |
| Was up | Either | 176 | 26 | 0 |

A cut of s4 and s5 gives the same reports as one of s1 to s3 together, so no rule gets both right. The centre now names nobody, and the two test cases that expected s4 and s5 expect nobody.
A member that reports its own restart or drain is still named, and each station keeps its own view.

An independent model's upgrade from 4e98aa9 showed that such a rule also hid the list in stored summaries, which have no times of reports. A summary now notes whether
this release took its first timeout, and any other keeps its list (`TestSummaryOfAnEarlierReleaseKeepsItsHeldUpBy`).

**What remains.** The 26 are all outages of 4 s on the initiator's side, in decisions of 6 s, whose reports arrive in time. Naming only members with a gap in their heartbeats would also
name nobody after every short fade, so it was not built. The field's description now says that it is the view of the other members.
[A later rule](#a-short-outage-of-the-initiator) covers the usual case.

## A vote that read `yes` after a restore

A member votes yes, is copied, cancels, and is rolled back to the copy. With a centre in reach it recovers its `no`. With none it abstains and keeps `yes`, while the centres show `no`:
the other members keep no copy of its state in a unanimous NO-GO. Reading the vote from their `held_up_by` would need that field in the recovery messages, and the outcome is no GO either way.
`TestKnownIssueStationThatIsRestoredToBeforeItsCancellationShowsYes` shows it.

## A short outage of the initiator

When a named member has itself reported a timeout as early as those that name it, the times say nothing. The centre then names only a side of at most half the group, and otherwise nobody
(`TestShortOutageOfTheInitiatorNamesNoOtherMember`). This keeps the usual case, a short fade of one member.

No rule can be right for both a short cut of s4 and s5 and one of s1 to s3 together: in each, the initiator's side stops hearing s4 and s5, those hear nothing, and every link is back before the
members close and report. In the second the centre names s4 and s5, which the others could not reach.

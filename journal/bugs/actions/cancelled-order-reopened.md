# A cancelled order switched when its key was repeated at the other centre

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. The member with the lowest ID was down during the order. After its return, the other centre asked it to open the same key.

**Cause.** A centre knew only the keys that it had used, and asked one member. Members voted yes in a second decision of a key whenever the first was NO-GO.

**Fix.** A member votes no in any decision of a key whose first decision it has closed. The centre also looks the key up in its reports and in its
ping to every member, so the caller gets the first decision, or a conflict for another request.

**Failed attempt.** The first rule also blocked the repeat of a refused request, at a member that had vetoed before it heard of the refusal. The
invitation now says that the initiator refused the earlier decision.

**Cost.** A centre waits for half of the pings, for at most 0.9 s, before it opens. Waiting for all delayed each refusal by 0.9 s with one member down. The effect on lossy links is unmeasured.

**Tests.** `TestKeyOfAnEndedOrderOpensNothingAtAMemberThatWasDown`, `TestCentreWithoutReportsFindsTheKeyAtAnyMember`, `TestOtherCentreRefusesAUsedKeyForADisjointGroup`.
`TestRandomOperatorsAndFaults` runs real engines and two real centres on a virtual clock. On f96d07f, 7 of its 75 seeds that open only at centres fail,
with this bug, a hidden first decision and an automatic retry among them. Its first version found few of them, because dense faults ended nearly every attempt.

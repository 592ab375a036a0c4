# busy came late, or from an idle fleet

Found by an independent model's test of f96d07f.

**Cause.** The wait for the route included the initiator's own sync, and ignored the time that a long route's offers need on a slow link.

**Fix.** After a slow sync the route still gets its time, and a refusal is `unavailable`. A long route gets the time of its offers.

**Cost.** On such a route a true `busy` can take that long too.

**Tests.** `TestSlowSyncAtInitiatorIsNotBusy`, `TestIdleFleetAdmitsLongRouteOnSlowLinks`.

## Three more causes

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tower that is 150 ms slower than the fleet file states always got `busy` (another model's test) | The wait ignored measured delay | A guaranteed plan also waits for the delay of uncongested links. Silence through that extra time is `unavailable` and names the cause | `TestIdleFleetAdmitsRequestFromSlowTower` |
| A burst of 79 free deadlines on 2 ms links admitted 2 to 35. Two tests with real stations got `busy` on an overloaded machine | The shortest plan gave its invitations a few level times. With ten copies of those tests on one core, a relay refused an offer that was 132 ms old, of 75 ms allowed | A free deadline or free rounds give the proposal at least 0.9 s, the call's own wait. That much for the queue alone lengthened ordinary plans too | `TestIdleFleetAdmitsBurstWithFreeDeadlines`, `TestIdleFleetAdmitsOfferThatStallHasDelayed` |
| 13 refusals took 1.3 to 1.9 s in each of two machine-fault runs on real processes | See below | The inquiry counts against the wait of a lossy plan. A guaranteed plan keeps its wait | `TestInquiryAfterDiskLossShortensWaitOfLossyPlan` |

**The slow refusals.** The guess was that load had inflated the measured jitter, and so the timeout. A trace refuted it: only one timeout of that run exceeded 0.95 s.
All 13 of the first run came from the host that had started late and the one that had restarted. Their stations had new disks and older neighbours, so each call first
asked the members for its key, for up to 1 s, and then waited 0.9 s for the route.

**Cost.** On fast links a free deadline is up to 0.9 s longer, and free rounds are fewer; with earliest execution the wait is the same. [One cost limit](first-start-ignores-other-towers.md) rose by 1.2%. A refusal from a slow tower
takes as long as its exchange. After a slow inquiry a lossy plan is more often admitted without the route's answer.

## Gaps in those fixes

An independent model's test of the fixes found three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Always `busy` if all links had been 150 ms slower since the start | That delay is part of the class, which the wait limited to three nominal delays | A guaranteed plan also waits for the rest of its class | `TestIdleFleetAdmitsRequestWhenAllLinksAreSlowFromStart` |
| A slow tower got `busy` while a third tower had a queue | One flag stands for the queues of all relays, and it removed the measured delay | The advert marks the slow cells that have no queue | `TestSlowTowerIsAdmittedWhileAnotherTowerQueues` |
| A full relay's refusal was `unavailable` after a disk loss | The elapsed time chose the code, which hid the late refusal from `gonogo check` | A relay's refusal is `busy` at any time. Only silence through a longer wait is `unavailable` | `TestKnownIssueBusyAfterDiskLossIsLate` |

**A new key.** The inquiry also ran for a key that had just been generated, which no lost record can have, and that `busy` came after 1.4 s. Such a request now asks no member
(`TestNewKeyIsRefusedPromptlyAfterDiskLoss`). A later test found that its resend across a disk loss ended as `duplicate`, so the Go client marks each resend as a repeat (`TestResendOfAGeneratedKeyIsARepeat`).

A key that the caller declares a repeat keeps the inquiry. Take two runs in which one member is silent for 0.9 s. In the first it is down. In the second its link is slow, and it alone holds the key's
decision. An earlier `busy` would say in the second run too that the key has no decision.

**Open.** With no such declaration `busy` says nothing of the key, and is still late by the inquiry. The offer cannot go first, since the inquiry decides whether a decision may be opened.
Left to try: a reservation without invitations during the inquiry, which needs a new message.

**No fix exists** for a true refusal that needs a long exchange. Take a route on which the last relay's answer needs 2 s, once idle and once with that relay just filled by
another initiator. For 2 s the initiator receives the same in both runs. An earlier refusal would refuse the idle route always, and an earlier admission would break promise 2 on the full one.
The same holds for a relay that its host stalls for over 0.9 s: its silence equals that of a full one.

**At a centre,** from reading the code: the call first pings the members, for up to 0.9 s if half of them or the preferred one are silent. Each lost call or reply costs 0.3 s,
and a refusal two syncs. The pings prevent a second decision for one key, so they stay.

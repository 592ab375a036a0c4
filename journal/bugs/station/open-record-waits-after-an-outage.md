# A restarted station stayed `recovering` for a minute after an outage

**Found by.** The hurricane of the [backup link](../../decisions/backup-link.md), seed 11. Two towers of 40 stations repeat it: one is dark for good, both are dark for 30 s, and six stations restart in that time.

**Symptom.** A restarted station had an open record, and answered `recovering` for over a minute after the deadline, although its members were running and had their outcomes.

**Cause.** It abstains only once one member has answered. Its requests were urgent for 30 s from the end of the decision, and an outage used that time up. The links then returned so congested
that under one reply in ten arrived. As background requests, which back off for each peer and each round, only about two a second reached any member, for all of the station's decisions.

**Wrong guess.** That the requests waited behind the station's backlog, as in the two earlier causes. A trace showed that they arrived, and that the replies were lost.

**Fix.** The requests stay urgent until the record has an outcome. The endpoint's backoff, an eighth of the time so far and at most 30 s, bounds their traffic.

| Simulated | Before | After |
|---|---|---|
| Late results with two towers, seeds 1 to 3 | 2, 10, 4 | 0, 0, 0 |
| Late results in the hurricane, seed 11, with other changes between the builds | 2 | 0 |
| Time to close 20 records after 30 s without a link, at 68% loss, five seeds | 4 to 13 min | 7 to 23 s |

**Cost.** An open record whose members stay unreachable sends 24 B/s in its second hour.

**Rejected.** Renewing the 30 s whenever a member is heard needs a message from that member, and one that has its outcome sends none.

**Test.** `TestOpenRecordsCloseSoonAfterAnOutageInHeavyLoss`, and `TestRequestsOfAnOpenRecordBackOffInALongOutage` for the cost.

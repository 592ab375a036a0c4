# Requests at the centres overflowed a field relay

Found by an independent model's test of 5ae720cf: 12 stations on 256 kbit/s, 30 requests a second at two centres and 10 at stations. With no fault, 279 of 400 admitted decisions were NO-GO.

**Cause.** Each retransmission of a centre's call, and its reply, also went through the station's field relay. Both were charged to the station's link alone, so the relay's link got the budgets of all its members from each
centre. The relay's own budget acts only after a message has crossed that link.

**Fix.** The sender charges such a copy to the relay's link, and leaves it out if that has no room (`chargeRelayLink`). The centres share 5% of the link, or 10% while the relay has spare capacity, and so do the members.
A cancellation is charged and never left out. [Admission](../../decisions/call-admission.md) removes most of the retransmissions.

**Result.** The same load admitted 679 decisions, against 702 when all requests go to stations. All had GO, and no queue dropped a datagram.

**The same cause on a narrow tower.** `TestControlMessagesLeaveRoomForGuaranteedDecisions` failed now and then with its urgent checks. Two centres spend their bursts for all stations of a tower at once, and the copies crossed it again.
Simulated on towers of 400 kbit/s:

| | Longest backlog offered to a tower, 8 seeds | Seeds with a NO-GO |
|---|---|---|
| Before | 0.49 to 0.74 s, and the longest had the NO-GO | 1 of 45 |
| Copies charged | 0.28 to 0.32 s | 0 of 45 |
| That, and a centre's burst spread like a station's (not kept: 7% more bytes) | 0.21 to 0.28 s | 0 of 8 |

**Test.** `TestCopiesOfACentresCallsFitTheFieldRelay`.

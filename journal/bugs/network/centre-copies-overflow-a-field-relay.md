# Requests at the centres overflowed a field relay

Found by an independent model's test of 5ae720cf: 12 stations on 256 kbit/s, 30 requests a second at two centres and 10 at stations. With no fault, 279 of 400 admitted decisions were NO-GO.

**Cause.** Each retransmission of a centre's call, and its reply, also went through the station's field relay. Both were charged to the station's link alone, so the relay's link got the budgets of all its members from each
centre. The relay's own budget acts only after a message has crossed that link.

**Fix.** The sender charges such a copy to the relay's link, and leaves it out if that has no room (`chargeRelayLink`). The centres share 5% of the link, or 10% while the relay has spare capacity, and so do the members.
A cancellation is charged and never left out. [Admission](../../decisions/call-admission.md) removes most of the retransmissions.

**Result.** The same load admitted 713 decisions, all with GO, and no queue dropped a datagram.

**Test.** `TestCopiesOfACentresCallsFitTheFieldRelay`.

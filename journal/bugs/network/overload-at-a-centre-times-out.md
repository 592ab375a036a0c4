# In an overload, a centre's requests time out in place of busy

Open. Found by an independent model on real processes: 20 stations on 256 kbit/s links, with 36 decisions a second and a third of them from centres. Of 1,097 requests at centres, 267 ended as
`timeout` or `unavailable`, and 6 as `busy`, after 4 to 10 s. Stations answered within 1 s. No answer was unsafe.

**Cause.** From reading: a centre pings every member and then calls one, within their budgets for control messages. Admission counts only a decision's own frames, so nothing refuses the calls that exceed those budgets.
Cancellations and alarms wait in the same queues. On the virtual clock, four stations on 64 kbit/s links answer all of 5 requests a second, and 150 of 400 get no answer at 20 a second.

**Not built.** The centre could refuse while its requests to a member wait for their budget. But `busy` says that the key has opened nothing, and only the members can confirm that, through the same queues.

**Test.** `TestKnownIssueOverloadAtACentreTimesOutInPlaceOfBusy`.

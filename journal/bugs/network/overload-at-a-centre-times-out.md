# In an overload, a centre's requests timed out in place of busy

Found by an independent model on real processes: 20 stations on 256 kbit/s links, with 36 decisions a second and a third of them from centres. Of 1,097 requests at centres, 267 ended as
`timeout` or `unavailable`, and 6 as `busy`, after 4 to 10 s. Stations answered within 1 s. No answer was unsafe.

**Cause.** A centre pings every member and then calls one, within their budgets for control messages. Admission counted only a decision's own frames, so nothing refused the calls that exceeded those budgets.
Cancellations and alarms waited in the same queues.

**An earlier objection was wrong.** It said that only members can confirm `busy`. A centre that has sent nothing knows that this call has opened nothing, which is all that a station's `busy` says.

**Fix.** Slots at the centre, and a backoff from the station. [call-admission.md](../../decisions/call-admission.md) has the design, the failed attempts and the cost.

**A twin.** With 1,024 reads waiting for its disk, a station dropped an opening or a resolution that its endpoint had already marked as seen, and ignored the retransmissions for 40 s. A write now always enters the queue.

**Tests.** `TestOverloadAtACentreIsBusyAtOnce`, `TestDeadMemberTakesNoSlots`, `TestCancellationIsPromptInAnOverloadOfOpenings`, `TestHeldReadsDoNotDropAnOpening`.

# One common address synchronized a link for all

**Found by.** An independent model's test of the fix for [a backlog of events](event-backlog-passes-old-response.md), on real processes.

**Symptom.** A gateway had a queue for each common address, and a backlog at that of the earthing switch. An old response passed the last check, and a breaker closed onto earth. A restart of the controller during a backlog did the same at one address.

**Cause.** The prompt responses of another address ended the discarding for the whole link. A new process assumed one old response, and went on even if the silence that it waited for never came.

**Fix.** Each interrogation also counts its own unanswered requests, and only its own responses clear that count. If the silence does not come, the count becomes the maximum. On a synchronized link the discarding yields to more urgent requests.

**Attempts and alternatives.** Yielding while the unit still counted as silent starved it behind the checks of other addresses. Still open: old responses of an earlier process at irregular intervals (one of three runs on real processes), and further bursts during the discarding (20 of 200 seeds). Saving the count would close the first.

**Cost.** After a start or an unanswered request, each interrogation discards responses of its own. This was not timed.

**Test.** `TestNoOldResponseOfOneCommonAddressCountsAfterAResponseOfAnother` and `TestNoOldResponseOfARegularSeriesCountsAfterARestart`. Each passes 200 seeds.

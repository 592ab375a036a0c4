# A centre could not cancel while the first four members were silent

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. One dark tower let the order switch. With a nearly full disk, a cut-off initiator was enough.

**Cause.** A call went to at most four members. A throttled centre has no report of the decision, so it knew only the initiator, from the ID.

**Fix.** The centre asks every member. Without a spec it searches the fleet from the initiator outwards, at 400 stations a second. The initiator has
0.3 s first, so that the record usually names one member.

**Cost.** With a silent member a cancellation takes effect at once but is answered after 2.1 s.

**Test.** `TestCentreCancelsAtTheOnlyMemberThatAnswers`.

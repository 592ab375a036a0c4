# A decision ended, or split within ride_through, when all its relays restarted

Found by an independent model's test of f96d07f.

**Cause.** The initiator dropped the offer once two relays had it. A member whose claim was acknowledged sent nothing, so it noticed a restart only by its keepalive.
A relay that started after `vote_by` passed no offer on.

**Fix.** The initiator keeps the offer and repeats it, marked as resumed, which lifts the `vote_by` rule. A member whose claim gets no reply probes its relay.

**Cost.** One bit in each offer, and probes during stalls. Not measured alone.

**Tests.** `TestDecisionSurvivesRestartOfAllRelays`, `TestRestartOfAllRelaysWithinRideThroughDoesNotSplit`. The transcripts `settle.txt` and `shared_period.txt` each gained
one diagnostic value.

# A decision ended, or split within ride_through, when all its relays restarted

Found by an independent model's test of f96d07f.

**Cause.** The initiator dropped the offer once two relays had it. A member whose claim was acknowledged sent nothing, so it noticed a restart only by its keepalive.
A relay that started after `vote_by` passed no offer on.

**Fix.** The initiator keeps the offer and repeats it, marked as resumed, which lifts the `vote_by` rule. A member whose claim gets no reply probes its relay.

**Cost.** One bit in each offer, and probes during stalls. Not measured alone.

**Tests.** `TestDecisionSurvivesRestartOfAllRelays`, `TestRestartOfAllRelaysWithinRideThroughDoesNotSplit`. The transcripts `settle.txt` and `shared_period.txt` each gained
one diagnostic value.

**A later report** had 4 of 36 decisions NO-GO after both relays restarted. With 36 overlapping decisions, 120 simulated fleets gave up to 4 such results, all with the reason `refused`: their opening
calls were still waiting for the route, and failed. No admitted one was NO-GO there, nor of 216 on real processes. Of 1,200 single decisions, 3 with the shortest deadline had no time for the outage. Nothing was changed.

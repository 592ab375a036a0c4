# Accepted votes ended as `votes_missing` on 19 kbit/s links

**Found by.** A sweep of 2,000 simulated `extreme` fleets at 25a93a2, with seeds from 930001. It was the only violation.

**Symptom.** Twelve stations get 95 requests a second from the start. The third decision ends NO-GO as `votes_missing`, although every yes was accepted and nothing was lost.
ea77f21 fails the same seed, and f96d07f passes it.

**Cause.** Not traced. A guess: the votes queue behind the burst's invitations for longer than the initiator waits after `vote_by`, which is now earlier.

**Status.** Open. No fix has been tried.

**Test.** `TestKnownIssueBurstOnNarrowLinksLosesAcceptedVotes`.

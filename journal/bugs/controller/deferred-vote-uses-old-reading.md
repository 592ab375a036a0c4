# A deferred vote used an old reading

**Found by.** An independent model's test of 36c9022.

**Symptom.** An earthing switch closed 3.8 s before `commit_at`. The controller voted yes 4.7 s later, and the other member closed the tie alone.

**Cause.** The vote read the earthing switch at once, and waited 5 s for slack on its other gateway. `vote_by` follows `commit_at`, so the yes counted, and no further check ran.

**Fix.** A check's age is that of its oldest reading, and the limit of 3 s holds at the yes as at `commit_at`. A vote whose check is over 2 s old repeats it, promoted and with no deferral. If that one is too old as well, the vote is no.

**Cost.** One more round of reads for such a vote.

**Test.** `TestDelayedVoteRepeatsItsCheck`.

# A failed vote was never repeated

**Found by.** An independent model's reading of 5ae720cf.

**Symptom.** A brief outage of the API during a vote gave NO-GO, with time left.

**Cause.** The stream returns each proposal once.

**Fix.** The vote is repeated until `vote_by`.

**Test.** `TestVoteIsRepeatedUntilItReachesTheStation`.

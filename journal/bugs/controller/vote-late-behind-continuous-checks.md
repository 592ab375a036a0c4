# Other decisions' continuous checks delayed a vote

**Found by.** A model's reading of ea77f21.

**Symptom.** On real processes, with 13 decisions near `commit_at` on a 60 ms gateway, a vote took 0.48, 0.71 and 1.02 s. The default `vote_time` is 1 s.

**Cause.** Its reads waited for a whole round of the continuous checks.

**Fix.** The requests of a vote go ahead of checks that have waited less than 2 s. The same votes took 0.22, 0.42 and 0.45 s, with a trial write that has since been removed.

**Cost.** A round of checks has the votes' requests at its start, not at its end.

**Test.** `TestVoteOvertakesTheContinuousChecksOfOtherDecisions`.

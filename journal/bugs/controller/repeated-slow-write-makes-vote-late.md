# A repeated slow write made a vote late

**Found by.** An independent model's test of 6799bc9. A regression of 55fff92.

**Symptom.** Each sync of a controller became 280 ms slower, and the next default proposal ended as `votes_missing` in 5 of 7 runs.

**Cause.** The vote [repeated a lone slow write](vote-plans-with-old-times.md), and two such writes exceed the default `vote_time`.

**Fix.** The vote first plans with the slow sample, and repeats the write only if that plan fails.

**Cost.** A repeated write follows the repeated reads, and no longer overlaps them.

**Test.** `TestVoteDoesNotRepeatASlowWriteThatFitsTheWindow`.

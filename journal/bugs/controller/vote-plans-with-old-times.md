# A vote planned with the response times of an earlier action

**Found by.** An independent model's test of 74edac2.

**Symptom.** A gateway slowed from 5 to 130 ms, 30 s before a request with only a deadline. The controller voted yes, and 2 of 8 breakers got no command. A disk that had slowed to 0.8 s a write was planned with its old times too.

**Cause.** A plan used the median of five samples of any age, and a vote adds only one. Such a request has its `commit_at` at once, so no later plan followed.

**Fix.** A vote near or after `commit_at` plans [with the latest times](late-gateway-slowdown-is-missed.md). Those need two slow samples, or three slow reads on the connection. So the vote first repeats each read that alone was slow, and such a write of `state.json` if the plan fails with it. Both cases now get a no on real processes.

**Attempts and alternatives.** Discarding old samples was rejected: the first read after an idle time includes the set-up of a connection, and would count three times in the plan.

**Cost.** After a slow sample, such a vote takes one more read or write.

**Test.** `TestVoteAtCommitAtPlansWithItsOwnReads`, `TestVoteAtCommitAtRepeatsALoneSlowRead`, `TestVoteAtCommitAtPlansWithItsOwnSlowWrite`.

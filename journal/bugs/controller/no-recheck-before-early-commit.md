# No check lay between a yes and an early `commit_at`

**Found by.** An independent model's test of the last round's fixes.

**Symptom.** On real processes with the default deadline, `commit_at` is about 0.4 s after the proposal. An earthing switch that closed right after the yes, or a SIGTERM then,
often cancelled nothing, and only the other member switched.

**Cause.** Only the round of supervision, once a second, started the continuous checks. The vote started none.

**Fix.** A vote whose check succeeds starts the recheck itself if `commit_at` is near. It is the same recheck that a round at that moment would start, and it does not wait for the response to the yes.
On real processes all ten causes, 0.35 to 0.37 s before `commit_at`, then cancelled.

**Limit.** A cause that arises during the last check cannot be told from one after `commit_at`. [The manual](../../../docs/integrating/controller.md#the-last-check) gives the lead that is needed.

**Cost.** Each decision with a `commit_at` within about 2 s of the vote now always has one more write of `state.json`, two more API requests, and reads until `commit_at`. Before, that depended on the phase of the rounds.

**Test.** `TestChecksFollowTheYesWhenCommitAtIsNear`.

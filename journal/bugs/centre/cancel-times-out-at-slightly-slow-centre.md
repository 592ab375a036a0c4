# `cancel` timed out at a centre 0.1 s behind

Found by an independent model's test of 3cbff53, on real processes.

- **Symptom:** Two of five members were dead, and the named attempt had an open retry without them. `cancel` at a centre whose clock was 0.1 s behind gave `timeout` after 8 s, although a quorum answered. With a right clock, and in dbb088a, it succeeds after about 6 s.
- **Cause:** `Cancel` repeats its round with the members' time whenever the centre is provably behind all of them, even within `max_clock_error`. Each round waits for the dead members again. The round for the retry comes third, and the three share one `writeTimeout`.
- **Fix:** The repetition ends once every member that saved the first round has saved it too. It still needs its own quorum.
- **Cost:** A member that was silent in the first round gets fewer copies of the repetition.
- **Test:** `TestCancellationAtASlightlySlowCentreSucceedsWithTwoDeadMembers` in `internal/centre`.

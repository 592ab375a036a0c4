# A centre counted a cancellation that was not on disk

Found by an independent model's reading of the code, and shown by the test below.

- **Symptom:** A member answered a centre's cancellation with a `too_late` that names another attempt, before its write had ended. The centre counted it in the quorum, although a crash could still lose that copy.
- **Cause:** Only a successful call waited for its sync.
- **Fix:** That refusal waits too.
- **Cost:** One sync before the reply. A member with a stalled disk counts as silent.
- **Test:** `TestRefusalThatNamesAnAttemptWaitsForTheSyncOfTheCancellation`, in `internal/station/feed`.

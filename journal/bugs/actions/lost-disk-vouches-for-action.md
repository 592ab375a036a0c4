# A member that had lost its disk vouched for the whole action

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of ea77f21, on real processes.

- **Symptom:** It confirmed a cancellation while a retry had GO at the others. A centre counted it in a quorum, and `get` exited 3 after a retry had switched. Its own `get` exited 3 while its retry had GO at a replacement.
- **Cause:** The member ignored an attempt that the others named, because its own votes cover it. The answer to a ping did not mention the loss.
- **Fix:** An attempt from before the loss makes the cancellation `too_late`. The member's question mentions the loss, so that the others also name the retries that include it, and it asks their members. A ping's answer has a flag that earlier centres ignore, and such a member does not count while another is silent.
- **Cost:** With one such member and one silent, a centre answers `timeout` in a group of three.
- **Test:** `TestMemberThatLostARetryWithGoConfirmsNoCancellation`, `TestMemberThatLostItsOwnRetryFindsItAtTheReplacement`, `TestCentreDoesNotCountAMemberThatLostItsDisk`, in `internal/centre`.

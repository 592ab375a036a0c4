# An automatic retry switched although one member still held the cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Suspected by an independent model from reading, and reproduced on the virtual clock.

- **Symptom:** A centre cancelled an open retry while a second one was hidden at its cut-off initiator. One member missed the call and got only a notice. The three members that had saved the call lost their disks. The hidden retry ended as NO-GO, and its automatic retry switched.
- **Cause:** A notice is dated 2.6 s before the centre's cancellation, so that its other identity cannot end later retries. That preceded the hidden retry's request too.
- **Fix:** A member that has lost its disk since a caller's retry was requested withdraws from the automatic retries of that, as it does from that retry itself.
- **Cost:** Those automatic retries end as `refused`, even if nothing was cancelled. The caller can request another retry.
- **Test:** `TestCancellationHoldsThroughAMemberThatHasOnlyItsNotice` in `internal/centre`.

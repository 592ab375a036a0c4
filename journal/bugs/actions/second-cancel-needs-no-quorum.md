# A second cancellation succeeded while a later retry switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of the first fixes for retries and cancellations, on real processes.

- **Symptom:** A cut-off member or a centre confirmed the cancellation of an attempt that had been cancelled, and then retried.
- **Cause:** The exemption from the quorum followed the stored reason `cancelled`.
- **Fix:** Only the call that ends the attempt is exempt.
- **Cost:** The repeat of a successful `cancel` at a member that is still cut off answers `timeout`.
- **Test:** `TestSecondCancellationNeedsAQuorum`, in `internal/centre`.

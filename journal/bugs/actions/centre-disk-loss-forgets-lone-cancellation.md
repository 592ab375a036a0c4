# A centre's disk loss undid its lone cancellation

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** The centre cancelled through one member in a dark tower, and restarted with an empty disk. An automatic retry without that member switched.
- **Cause:** The centres' answers replaced that of the silent member, and an empty database denied the cancellation.
- **Fix:** A centre's answer replaces a member's only for an attempt that was created after the start of its process. That also covers a restore, which a centre cannot detect.
- **Cost:** After a centre's restart, an automatic retry of an older attempt cannot drop a silent member, and a caller's retry can only after `commit_at`.
- **Test:** `TestCentreThatLostItsCancellationReplacesNoSilentMember`, in `internal/centre`.

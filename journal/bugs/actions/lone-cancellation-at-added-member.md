# A lone cancellation at a retry's added member missed another retry

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 1041fec, on real processes.

- **Symptom:** A centre reached only a member that the third attempt had added, and `cancel` exited 0. An earlier retry among other stations switched.
- **Cause:** A retry whose members do not hold an attempt needs the answers of the first group, but not those of a member that the attempt has added.
- **Fix:** Only an attempt with exactly the first group allows a lone cancellation.
- **Cost:** The cancellation of a retry with an added member needs a quorum. Without one it takes effect, and answers `timeout`.
- **Test:** `TestMemberOutsideTheFirstGroupNeedsAQuorumToCancel`, in `internal/centre`.

# Exit code 3 while the members of a failed retry were silent

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 74edac2, on real processes, in 3 of 3 runs. An earlier reading of the code had suspected it.

- **Symptom:** A second attempt within one tower took `execute` and failed. A third, with the first group, was vetoed. Once that tower was cut off, `get` at a left-out member changed from exit code 13 to 3.
- **Cause:** A denial needed an answer only from a retry that had not been retried. But an attempt that has failed at every member can be retried, and may have moved devices.
- **Fix:** It needs one from a member of every known retry that leaves the asking station out. An answer names those that leave its sender out too, up to its limit of two attempts.
- **Cost:** Exit code 13 while every member of an earlier retry is silent, even if that was NO-GO.
- **Test:** `TestNoDenialWhileEveryMemberOfAnEarlierRetryIsSilent` in `internal/centre`.

# Exit code 3 while the retry of an added member went on to switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 3cbff53, on real processes.

- **Symptom:** A member was cut off during a second attempt, which added a station. That station opened a third attempt, and was cut off as it did. `get` of the first attempt at the returned member exited with 3, and the third attempt then switched. The requests had no keys. With a key, the second attempt opens only once that member has answered.
- **Cause:** An answer to an inquiry names only the last attempts that leave the asking station out. So that station never hears of the added one, sees no silent station, and starts no denial round.
- **Fix:** An answer also names the attempts that have further members, and the station asks those. An answer holds two attempts, so a full one, or a member that the station's fleet file lacks, starts the denial round even if nobody is silent. A station that was named too late to be asked counts as silent. The message is unchanged.
- **Other option, by reasoning:** A denial round for every read needs no names, but costs a round trip each time, and a quorum of this build.
- **Cost:** A station that has missed an added member takes about 0.5 s longer to answer. It needs an answer of this build from a member that knows that attempt.
- **Test:** `TestDenialCoversTheRetryOfAnAddedMemberThatTheStationDoesNotKnow` in `internal/centre`.

# Exit code 3 while the retry of an added member went on to switch

Found by an independent model's test of 3cbff53, on real processes. Not fixed.

- **Symptom:** A member was cut off during a second attempt, which added a station. That station opened a third attempt, and was cut off as it did. `get` of the first attempt at the returned member exited with 3, and the third attempt then switched. The requests had no keys. With a key, the second attempt opens only once that member has answered.
- **Cause:** An answer to an inquiry names only the last attempts that leave the asking station out. So that station never hears of the added one, sees no silent station, and starts no denial round.
- **A fix to try:** Have each answer name the members of all known attempts, or say that there is one beyond the first group, and count those that are not asked as silent.
- **Test:** `TestKnownIssueDenialMissesTheRetryOfAnAddedMemberThatTheStationDoesNotKnow` in `internal/centre`.

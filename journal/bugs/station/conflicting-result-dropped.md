# A conflicting result got its 409 and was not saved

**Found by.** An independent model's test of f96d07f.

**Symptom.** With 2,304 unfinished decisions, the report left no trace, and a retry switched.

**Cause.** `markConflictingResult` ignored that the table had no room for the record.

**Fix.** Conflicting results, resolutions and saved retries have 256 further entries. Beyond those the answer is `busy`.

**Attempts and alternatives.** `busy` alone would last as long as the backlog, and a retry could switch meanwhile.

**Cost.** Up to 256 more records in memory.

**Test.** `TestConflictingResultWithAFullTableIsSavedOrBusy`.

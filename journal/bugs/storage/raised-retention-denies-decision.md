# A longer retention denied a deleted decision

**Found by.** An independent model's test of f96d07f.

**Symptom.** After `retention_days` was raised, a deleted decision was `not_found`, or the station took its disk for lost.

**Cause.** Expiry used the present setting alone.

**Fix.** The archive keeps the highest ID that it has deleted. Deletions by earlier versions are not known.

**Cost.** One key. **Tests.** `TestRestartKnowsWhatRetentionDeletedAndWhenTheLastCrashEnded`, `TestDecisionThatShorterRetentionDeletedIsExpired`.

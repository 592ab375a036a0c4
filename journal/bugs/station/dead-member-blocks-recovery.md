# One dead member stopped its partner's recovery and alarms in every group

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A member died after GO in 2,500 decisions. Its partner then counted 2,304 alarms and no further one, refused a late result as `busy`, and stayed `recovering` after a restart, also in groups of healthy stations.

**Cause.** Only entries with nothing left to ask could leave the table. One that waited for a silent member kept its slot with no time limit. Records beyond the limit stayed on disk, uncounted.

**Fix.** An entry whose requests all go to silent members is evicted too. Every unfinished record without a slot has a small `evictedEntry` with its alarms and the state of its rounds, also one that found the table full, so the scan for such records is gone.
One probe for each silent member stands for all of its evicted entries, and its answer reloads them. They also return with a backoff of up to an hour, to ask the other members.

**Rejected.** Rotating all waiting entries through the table at a fixed rate needs no probe, but takes hours to notice a returning member behind 16,000 others. No limit at all costs three copies of each record and up to three requests.

**Cost.** An evicted entry learns a result from a third member up to an hour later, unless that member asks first.

**Tests.** `TestDeadMemberDoesNotBlockOtherGroups`, `TestEvictedEntriesResumeWhenTheirMemberReturns`.

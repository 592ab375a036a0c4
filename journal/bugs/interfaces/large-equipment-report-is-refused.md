# A large equipment report was refused whole, with its dead devices

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** With 1,000 actions of 40 members whose names had 25 bytes, a station had no catalogue, and a dead device raised no `device_unreadable`.

**Cause.** The body limit of 1 MiB assumed short names. The other limits permit about 10 MB.

**Fix.** The limit is 12 MiB. Only a token with the scope `control` gets that far, one request at a time, and with at most 100,000 values.

**Test.** `TestEquipmentReportAtEveryLimitReachesItsHandler`.

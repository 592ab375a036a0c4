# Without loss, urgent requests were refused nearly as often as others

Found by an independent model's test of f96d07f.

**Cause.** Other requests filled the ledger to its limits, and their refusals used up the lease.

**Fix.** Guaranteed plans leave 2% of each limit, and 15% for a minute after an urgent offer. Only urgent refusals count against an urgent request's lease.

**Dropped.** A lower limit on the wait ratio, which covers only the last 1.5 s of a wait: 89% of urgent requests reached GO, against 48% before.

**Cost.** With that variant all requests together fell from 39% to 36% GO in the test's overload.

**Test.** `TestUrgentRequestsAreRefusedLastWithoutLoss`.

# Four stalled request bodies blocked every other client of a token

- **Found by:** an independent model's test of the [admission of requests](requests-cost-a-switch-or-a-cancellation.md), on real processes, before its release.
- **Symptom:** Four clients sent the headers of an opening, and their bodies were lost. Another client's opening at the idle station took 4.7 s. 5ae720cf answered at once.
- **Cause:** A request took one of its token's four turns for decoding before its body had arrived.
- **Fix:** A body of up to 32 KiB is read before the turn. So is an equipment report of up to 1 MiB, since a second test showed that one stalled report delayed its token's `status` by 4.7 s. Each token has 2 MiB for that, and beyond it a body is read during its turn.
- **Cost:** That memory. A token can still delay its own requests with 68 stalled bodies of 32 KiB, three equipment reports of 1 MiB, or one above that.
- **Tests:** `TestStalledBodiesDelayNoOtherRequestOfTheirToken`, `TestStalledEquipmentReportDelaysNoOtherLargeRequest`.

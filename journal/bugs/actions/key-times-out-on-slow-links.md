# After a disk loss, every key timed out on slow links

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Seen on real processes under faults, and then traced on the virtual clock.

- **Symptom:** For 24 h each request with a key exited 12, with all members up.
- **Cause:** The initiator waited 1 s for the members' denial of the key, which is less than the round trip through a relay on links of 300 ms.
- **Fix:** While no member has answered, it waits for the round trip that the fleet file's delays give, up to 4.5 s. Always waiting 4.5 s failed the tests that limit the wait for dark members.
- **Cost:** On slow links with no member in reach, `timeout` comes later.
- **Test:** `TestNewKeyOpensOnSlowLinksAfterADiskLoss`, in `internal/centre`.

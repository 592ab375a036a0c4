# A centre confirmed writes with no data directory

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** With its directory unmounted it stayed ready, and an acknowledgement was gone after a restart.
- **Cause:** A sync succeeds on a deleted file, and the centre overrode the readiness that the store reported.
- **Fix:** The stations' directory guard checks the path before each write, after each sync and every second.
- **Cost:** Included in [the write error's](centre-ready-after-write-error.md).
- **Tests:** `TestLostDirectoryConfirmsNothingUntilItIsBack`.

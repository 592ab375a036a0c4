# A crew's operation became the result of a released decision

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** After an outage of the device and a release, the controller reported `failed` for a breaker that had switched and that a crew had opened.

**Cause.** The read-back went on without a limit.

**Fix.** After the release and `operate_timeout`, a reading counts only if it repeats the last one before. A withheld `switched` is reported after the release only if a command may have been sent.

**Test.** `TestPositionAfterAReleaseAndAnOutageIsNoResult`.

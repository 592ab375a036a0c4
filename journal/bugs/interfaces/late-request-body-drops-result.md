# A delayed request lost a result

**Found by.** An independent model's test of f96d07f.

**Symptom.** A body that came 6 s after its headers got `invalid`. The controller dropped its saved `switched`, and could later report `failed`.

**Cause.** The read timeout was mapped to `invalid`, which the controller took for final.

**Fix.** The station answers `unavailable`, and the controller also repeats after `invalid`.

**Cost.** None known.

**Test.** `TestLateRequestBodyInvitesARepeat`.

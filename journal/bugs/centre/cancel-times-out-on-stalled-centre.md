# A centre with a stalled disk could not confirm a cancellation

**Found by.** `TestCentreWithAFaultyDiskSaysSoCancelsAndResumes`, which failed from 2a3c774 on.

**Symptom.** The cancellation took effect, but its answer was `timeout`, although every member was up.

**Cause.** Each member's reply waited 0.9 s for the centre's own write. The centre learned the group from the first reply, so the other replies came after two such waits, and after the 2.1 s that members get.
That was hidden while a restarted centre could vouch for the cancellation itself.

**Fix.** A reply counts when it arrives. The writes run beside the round, which waits for them once, at its end.

**Cost.** None.

**Test.** The same test, unchanged.

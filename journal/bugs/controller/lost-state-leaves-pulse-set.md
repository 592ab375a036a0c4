# A pulse stayed set after the loss of `state.json`

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** The restarted controller reported `switched` with the coil set.

**Cause.** The rebuilt state had no operation, so the read-back assumed that no command had been sent.

**Fix.** An executed decision with no result is rebuilt as an interrupted operation.

**Cost.** None known.

**Test.** `TestLostStateIsRebuiltFromTheStation`.

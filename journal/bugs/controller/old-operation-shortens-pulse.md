# An interrupted operation shortened a later pulse

**Found by.** An independent model's reading of dbb088a.

**Symptom.** After a restart, an earlier operation repeats the end of its pulse for 5 s. A later decision on that device, which had GO before the restart, had its pulse ended early.

**Cause.** An output's owner is a device, so one operation's end passed for the other's.

**Fix.** The end waits, with the check made while it holds the connection, until the later pulse is due to end.

**Cost.** None known.

**Test.** `TestInterruptedOperationDoesNotShortenALaterPulse`.

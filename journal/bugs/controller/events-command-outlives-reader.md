# `events --controller` outlived its reader

**Found by.** An independent model's test of 6542250.

**Symptom.** The pipeline never ended, so no supervisor restarted it.

**Cause.** The fix for a hung reader waited for unread bytes that nobody would read.

**Fix.** The wait also polls for the loss of the reader.

**Cost.** None known.

**Test.** `TestEventsCommandExitsOnceItsReaderHasGone`.

# A hung disk withheld a result, and `null` in the state file crashed

**Found by.** An independent model's reading of 5ae720cf.

**Symptom.** The result was never reported. With `"operations": null`, the first execute panicked.

**Cause.** The save before the report had no timeout, and `null` replaced an empty map.

**Fix.** Every such save waits for at most 1 s, and the maps are created after decoding.

**Test.** `TestResultDoesNotWaitForAHungDisk`, `TestStateFileWithNullMapsAcceptsAnOperation`.

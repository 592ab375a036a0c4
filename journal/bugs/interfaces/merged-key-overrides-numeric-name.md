# `open tie` closed a breaker named 52

**Found by.** An independent model's test of f96d07f.

**Symptom.** In `set: {<<: *close, 52: open}` the merged position won, and the decision completed.

**Cause.** The YAML library compares the integer key with the merged string key.

**Fix.** Keys are tagged as strings before decoding.

**Cost.** None known.

**Test.** `TestOwnKeyOverridesAMergedOne`.

# Valid measured values were refused

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** A signed register of -1 made its meter unreadable, also after GO. The 32-bit float 0.1 failed `max: 0.1`.

**Cause.** 0xFFFF was always the value of a dead device, and bounds had 64 bits.

**Fix.** -1 is a value unless every `ready` register reads 0xFFFF too. The bounds of a `float_value` are rounded to 32 bits.

**Test.** `TestSignedMinusOneIsAValueUnlessTheReadyRegisterIsAllOnesToo`, `TestFloatValueMeetsTheBoundThatItWasRoundedFrom`.

# A delayed retry overrode a later cancellation

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A retry waited in a paused centre. A crew cancelled the attempt that it named, with success. The centre resumed, and the retry switched.

**Cause.** A retry could omit the ID of the cancellation that had ended its predecessor. That assumed that its caller had seen the end, which no node can know.

**Fix.** That shorthand is deleted. An ID cannot be named before it exists.

**Cost.** `cancel` and then `--retry-of` needs `--after-cancellation`, which both answers print.

**Tests.** The script "a retry that was sent before a cancellation does not override it". The oracle of `TestRandomOperatorsAndFaults` no longer allows the shorthand.

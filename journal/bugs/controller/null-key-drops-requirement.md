# The controller ignored a key `null` or `~`, with its value

**Found by.** An independent model's test of 74edac2.

**Symptom.** A file with `null:` or `~:` in place of a key such as `require` loaded with no error, and without that requirement.

**Cause.** The YAML library skips a null key before it tests for unknown ones.

**Fix.** Such a key is refused, with its line.

**Cost.** A device, position or action with one of these names needs quotes.

**Test.** `TestErrorsNameTheCause`.

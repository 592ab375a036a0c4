# The end of a pulse was the other position's command

**Found by.** An independent model's test of f96d07f.

**Symptom.** A device closed and reopened, and the decision completed. An empty `require:`, `unit:` or `pulse:` loaded silently.

**Cause.** Validation compared only the commands' own values, and YAML reads an empty value as an absent key.

**Fix.** A command of value 0 may not share its point with a pulse or another device. An empty value under `equipment` or `actions` is an error.

**Cost.** Such files no longer load.

**Test.** `TestErrorsNameTheCause`.

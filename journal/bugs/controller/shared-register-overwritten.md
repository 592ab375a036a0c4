# Two devices with one command register overwrote each other

**Found by.** An independent model's test of f96d07f.

**Symptom.** Only one of them moved.

**Cause.** Both commands were written within one scan of the equipment.

**Fix.** A shared output belongs to one device until its pulse has ended, or for 250 ms. The schedule counts that time.

**Attempts and alternatives.** Refusing the file would have left such equipment unusable.

**Cost.** Those devices move one after another.

**Test.** `TestCommandDoesNotOverwriteThatOfAnotherDevice`.

# The controller's own selection refused its next select

**Found by.** An independent model's test of 5ae720cf, on real processes. `TestDrawnEquipment` found the case of a lost execute.

**Symptom.** One late confirmation of a select gave a partial switch, and barred the command.

**Cause.** The repeat met the first selection, and its refusal counted as final.

**Fix.** The connection remembers a selection that may hold. The repeat executes if the confirmation has arrived meanwhile, and otherwise deactivates first and waits for the rest of the window. A selection whose execute may be running is left alone.

**Test.** `TestKnownBays`.

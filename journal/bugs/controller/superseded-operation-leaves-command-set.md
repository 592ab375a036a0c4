# A stuck device's command stayed set after a partial reversal

**Found by.** An independent model's test of 6542250.

**Symptom.** A later decision moved another device of the action, and the command was never reset.

**Cause.** The whole operation was given up.

**Fix.** Only the devices that a later decision has commanded are.

**Cost.** None known.

**Test.** `TestStuckDeviceIsResetAfterAnotherDeviceOfItsActionHasMovedAgain`.

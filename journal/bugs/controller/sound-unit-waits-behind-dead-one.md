# A sound bay lost its command behind the repeated check of a dead one

**Found by.** A model's runs of dbb088a on real processes.

**Symptom.** Six actions shared a 60 ms gateway, and one unit died before its check. In 1 of 4 runs a second bay got no command, although the last one had left at 1.5 s.

**Cause.** The check that followed the dead unit's waited for the held bus, so its unit counted as silent too. The dead unit was then checked again first, and held the bus for the rest of the window.

**Fix.** Among silent units, one whose request may have waited for an abandoned one goes first.

**Cost.** None known.

**Test.** `TestUnitThatWaitedForAHeldBusIsCheckedBeforeTheDeadOne`.

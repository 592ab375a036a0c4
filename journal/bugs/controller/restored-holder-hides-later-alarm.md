# A holder in a restored state file can hide a later alarm

**Found by.** An independent model's test of 6799bc9.

**Symptom.** `state.json` was copied while an order held a breaker, and restored after a later order on it had raised `failed`. In 2 of 22 starts the controller then had no interlock. The other member vetoed in both.

**Cause.** The [list of later decisions](restored-state-file-lacks-interlock.md) is read once, and skips a device that has a holder. The copy's settled holder may be released only after that.

**Fix.** Before it skips a device, the controller asks the station for the holder. It releases one that is settled, or that awaits no confirmation and precedes the later GO on that device, and then takes the interlock for the later decision. If the station does not answer, it reads the list again.

**Cost.** One request for each such device, only at a start with an old copy.

**Test.** `TestObsoleteHolderInARestoredStateFileYieldsToALaterAlarm`.

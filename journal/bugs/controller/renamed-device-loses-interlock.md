# A renamed device lost the interlock of an open alarm

**Found by.** An independent model's test of dbb088a.

**Symptom.** After a rename in the configuration and a restart, the next action operated a device under a `failed` alarm.

**Cause.** `state.json` keys interlocks by name.

**Fix.** Each alarm takes the devices that its action has now, and the first vote after a start waits for that. A first version did so only for a name that had left the configuration, and missed a renumbering.

**Cost.** The former name stays reserved too. If the action's text is changed too, nothing links the two.

**Test.** `TestAlarmKeepsTheInterlockOfARenamedDevice`.

# A renamed device lost the interlock of an open alarm

**Found by.** An independent model's test of dbb088a.

**Symptom.** After a rename in the configuration and a restart, the next action operated a device under a `failed` alarm.

**Cause.** `state.json` keys interlocks by name.

**Fix.** Before a vote, an alarm that holds an unknown name takes the devices that its action has now.

**Cost.** None known. If the action's text is changed too, nothing links the two.

**Test.** `TestAlarmKeepsTheInterlockOfARenamedDevice`.

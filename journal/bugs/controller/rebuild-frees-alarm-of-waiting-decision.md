# A rebuild freed the interlock of an open alarm

**Found by.** A model's reading of dbb088a.

**Symptom.** A proposal waited for the interlock of a newer decision, which completed, and then failed itself. After a loss of `state.json` its devices were free.

**Cause.** The rebuild took a GO that was created later as proof of a release.

**Fix.** The GO must not have executed earlier.

**Cost.** None known.

**Test.** `TestRebuildKeepsTheAlarmOfADecisionThatWaitedForANewerOne`.

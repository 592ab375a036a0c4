# A key was refused as busy or infeasible, and its decision then switched

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. The repeat went to the other centre while the first initiator was silent.

**Cause.** Only the centre that had sent the key knew that a silent member might hold it.

**Fix.** The station that refuses remembers the action, and votes no in each earlier attempt that reaches it later. Memory suffices, since a station joins
nothing from before its start. The alternative was to ask every member before each refusal. That delays `busy` for every caller with a key, and adds traffic in overload.

**Cost.** The hidden decision ends as `refused`, even if it was admitted. The log holds 32,768 tags; once it is full, a proposal older than its oldest
entry is refused too. The order of creation and refusal comes from two stations' clocks, so requests closer together than their offset count as concurrent.

**Tests.** `TestHiddenDecisionNeverSwitchesAfterItsRepeatWasRefused`, `TestFullRefusalLogStillCoversTheRefusalsThatItDropped`.

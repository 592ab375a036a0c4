# "Nothing has switched" after a partial switch at every member

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

**Found by.** An independent model's test of dbb088a.

**Symptom.** An action closed one of two breakers at each member, or its devices arrived after `operate_timeout`. `may_switch` was false, and a vetoed retry exited with 3.

**Cause.** `failed` from every member, which permits a retry, also served as proof that no equipment had moved.

**Fix.** The action's state also names any attempt that the node holds, if a member took `execute` there and no operator has resolved it. Retries are permitted as before.

**Cost.** A NO-GO retry of such an attempt exits with 13, also if nothing had moved.

**Test.** `TestAttemptThatFailedEverywhereMayHaveMovedEquipment`, `TestEveryAttemptCountsTheOneThatFailedEverywhere`.

**Alternatives.** A controller could withhold `failed` once a device has moved. That would replace a prompt and true alarm by `unconfirmed`, and would not cover other controllers. A third result needs new formats.
A first version followed `retry_of` backwards, and missed later attempts and those with the same predecessor.

**A member that a retry added.** It does not hold that attempt, and the other members named only the attempts that forbid a retry, so it still exited with 3.
A member now names the failed attempt in its answer about the action, if the asking station was no member of it or has lost its disk. The message is unchanged, and neither votes nor cancellations use this answer.
It takes one upgraded member of that attempt that answers. `TestAddedMemberCountsTheAttemptThatFailedEverywhere` also runs a further retry to GO.

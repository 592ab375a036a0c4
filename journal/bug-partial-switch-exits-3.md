# "Nothing has switched" after a partial switch at every member

**Found by.** An independent model's test of dbb088a.

**Symptom.** An action closed one of two breakers at each member, or its devices arrived after `operate_timeout`. `may_switch` was false, and a vetoed retry exited with 3.

**Cause.** `failed` from every member, which permits a retry, also served as proof that no equipment had moved.

**Fix.** The action's state also names this attempt, or one that it retries, if a member took `execute` there and no operator has resolved it. Retries are permitted as before.

**Cost.** A NO-GO retry of such an attempt exits with 13, also if nothing had moved.

**Test.** `TestAttemptThatFailedEverywhereMayHaveMovedEquipment`.

**Alternatives.** A controller could withhold `failed` once a device has moved. That would replace a prompt and true alarm by `unconfirmed`, and would not cover other controllers. A third result needs new formats.

**Still open.** The rule follows `retry_of` backwards through the node's own records. It misses a later attempt, and one that the node does not hold, since members name only the attempts that forbid a retry.
`TestKnownIssueEarlierNoGoIgnoresARetryThatFailedEverywhere`.

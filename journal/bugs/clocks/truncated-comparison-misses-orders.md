# A tower that had resumed in time missed orders under loss

**Found by.** Other seeds of the `loss` case of `TestTowerWithManyDecisionsThatResumesInTimeExecutesAll`. Each member that lacked `execute` had `missed`, and every other member had `missed` or `unconfirmed`.

**Cause.** While the tower's wall clocks stay behind, each decision follows whichever member answers first. The timers then differ by more than the 20 ms of a run, and 250 decisions need more than the 120 runs of a message.
Requests and replies were cut at the same place every time. A later decision that a member of its own tower had moved needs that member's reply before it executes, and never got it.

**Fix.** The next request to that peer starts after the last run that was answered.

| Simulated, 900 executions a seed | Absent in seeds 16 to 55 | Seeds with any |
|---|---|---|
| Before | 153 | 11 |
| Before, with [new samples after a pause](relay-pause-hides-wrong-clock.md) | 263 | 13 |
| After a truncated reply, ask only for the decisions that need one | 116 | 6 |
| Resume after a truncated reply | 118 | 5 |
| **Resume after a truncated reply or request** | 0, and 0 in seeds 56 to 95 | 0 |

**Wrong guess.** That the members learned of the pause late. They knew within 1 s.

**Test.** The case `many runs` of that test.

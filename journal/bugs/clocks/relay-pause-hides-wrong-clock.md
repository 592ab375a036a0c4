# After a wired relay's pause, a wrong clock switched early with no alarm

**Found by.** A script for the limits of pauses, in which a tower that was 5 s ahead of the fleet stayed ready.

**Symptom.** A wired relay was paused for 5 s, and its wall clock was corrected. 2 to 5 s later a member's clock stepped by 3 s. That member switched 3 s before its group, and nobody raised an alarm.

**Cause.** A node widens a clock sample by its latest pause if the acknowledged frame is from before the proof of that pause. On an idle link a keepalive acknowledges the relay's previous frame, so the samples stayed
wide for up to two keepalive periods. In a trace that was over 65 s. The relay's reference was then as wide as the pause, and confirmed any clock within it.

**Fix.** A link whose sample a pause has widened by over 0.4 s asks for another after each acknowledgement, until one is narrow. A reference that narrows from above is now announced too.

| Simulated: one or two wired relays, pauses of 5 and 20 s, the step 1 ms to 5 s after the pause | Runs in which a member executed |
|---|---|
| Before | 9 of 72 |
| After | 0 of 96 |

| Option | Verdict |
|---|---|
| A member claims nothing while the reference is wide | Not built. It cannot tell that width from a slow link's, and would have withheld claims for a minute |
| A member keeps its last narrow interval | Not built. That one may be from the relay's answers before it knew of the pause, and is wrong if the member shared the pause |
| Widen a sample only by the part of the pause that was proven after its frame | Not built. An idle link would still have no new sample |

**What remained,** until a [second fix](wide-reference-confirms-wrong-clock.md). The reference is wide for a few round trips. With earliest execution and a threshold of 1, 3 of 144 decisions that opened within 1 s of the pause had an execution, all within 0.2 s.

**Test.** The last script of `testdata/clocks/wired_relay`.

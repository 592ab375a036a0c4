# One execution with slow writes refused large actions until a restart

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** On real processes, one breaker closed while writes took 420 ms. After they were fast again, an action on six breakers got a no.

**Cause.** Only a command replaced the time of a command, and the refusal prevented it.

**Fix.** Before it refuses, the controller [probes](bug-slow-requests-exceed-window.md#the-first-commands) the slow devices. A command then counts as the probe's time, plus the time by which commands exceeded the ends of their pulses. The six breakers now close.

**Cost.** One write of 0 for each refusal while writes stay slow.

**Test.** `TestActionIsAcceptedOnceWritesAreFastAgain`. `TestSlowCommandsCountAlthoughReadsAreFast` shows that a fast probe does not clear commands that alone are slow.

**What no fix can cover.** If only the command was slow, or the output has no pulse, one slow command and always slow commands look the same until the next one. Letting the time expire would give the second kind a partial switch after every pause, so the refusal stays. `TestKnownIssueSlowCommandsRefuseAnActionUntilARestart` keeps that case.

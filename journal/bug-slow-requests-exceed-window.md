# Requests slower than their unit's median overran the window

**Found by.** An independent model's test of 6542250.

**Symptom.** With one slow read for each device, all eight commands were omitted. With slow commands, two were.

**Cause.** One median stood for all requests of a unit.

**Fix.** Each range of points, the command and the end of the pulse have their own times. The recent share of busy refusals is added.

**Attempts and alternatives.** The first commands since the controller's start still overrun, and are a known issue: until one is sent, slow and fast writes look the same. A trial write would operate equipment with no decision, and assuming `request_timeout` for each write would refuse ordinary loads.

**Cost.** More actions are refused on such equipment.

**Test.** `TestSlowCommandsCountAlthoughReadsAreFast`, `TestKnownIssueFirstCommandsAreSlowerThanPlanned`.

**A further test of the fix.** An independent model's test of 1f8f3af showed that one execution with slow writes refuses a large action until a restart. That stays a known issue: forgetting the time would give a partial switch on equipment that is always slow. The share of busy refusals, which reads do measure, now expires after 5 s. `TestKnownIssueSlowCommandsRefuseAnActionUntilARestart`.

# Requests slower than their unit's median overran the window

**Found by.** An independent model's test of 6542250.

**Symptom.** With one slow read for each device, all eight commands were omitted. With slow commands, two were.

**Cause.** One median stood for all requests of a unit.

**Fix.** Each range of points, the command and the end of the pulse have their own times. The recent share of busy refusals is added.

**Attempts and alternatives.** The first commands since the controller's start still overrun, and are a known issue: until one is sent, slow and fast writes look the same. A trial write would operate equipment with no decision, and assuming `request_timeout` for each write would refuse ordinary loads.

**Cost.** More actions are refused on such equipment.

**Test.** `TestSlowCommandsCountAlthoughReadsAreFast`, `TestKnownIssueFirstCommandsAreSlowerThanPlanned`.

**A further test of the fix.** An independent model's test of 1f8f3af showed that one execution with slow writes refuses a large action until a restart. That stays a known issue: forgetting the time would give a partial switch on equipment that is always slow. The share of busy refusals, which reads do measure, now expires after 5 s. `TestKnownIssueSlowCommandsRefuseAnActionUntilARestart`.

## The first commands

**Symptom.** At ea77f21, on real processes, with instant reads and 420 ms writes: one action on six breakers got a yes, and closed three.

**Fix.** A trial write need not operate anything. The end of the pulse of the position that a device is in is the last write of every operation to that position, so the
configuration already declares it harmless there. The controller sends it if the plan would not fit with `request_timeout` for each unmeasured write. That action now gets a no, and nothing moves.

**Attempts and alternatives.**

- Writing 0 to the target's output was rejected: a device that acts on any write would move with no GO.
- An output with no pulse has no write that is known to be harmless. On some devices 0 is the opposite command.
- Commands on parallel connections would wait inside a serial gateway, and switch after the window.
- The first version queued the probe behind other decisions' checks. On a saturated 60 ms gateway the vote then missed `vote_by` in 2 of 2 runs. It now has the [precedence of a vote](bug-vote-late-behind-continuous-checks.md).

**Cost.** A write of 0 with no GO, once for each device after a start, and only with three or more coinciding pulses at the default timeout. That vote takes one more read and one more write.

**Test.** `TestSlowWritesRefuseTheFirstActionThatWouldLackCommands`, `TestWriteProbeEndsThePulseOfThePresentPosition`, `TestWriteProbeIsOmitted`.

**What no fix can cover.** Take two gateways that answer reads and probes alike, of which one takes 1.8 s for a command. Up to the first command the controller sees the same bytes at the same times,
so it votes alike. A no refuses the sound gateway for ever, since it never sends the command that would clear it. `TestKnownIssueFirstCommandsAreSlowerThanPlanned` keeps that case.
A vote probes one device of a connection, so a decision with no later check also misses a device that is slower than its neighbour.

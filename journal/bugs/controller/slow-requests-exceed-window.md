# Requests slower than their unit's median overran the window

**Found by.** An independent model's test of 6542250.

**Symptom.** With one slow read for each device, all eight commands were omitted. With slow commands, two were.

**Cause.** One median stood for all requests of a unit.

**Fix.** Each range of points, the command and the end of the pulse have their own times. The recent share of busy refusals is added.

**Attempts and alternatives.** The first commands on a connection can still overrun: until one is sent, slow and fast writes look the same. A trial write would operate equipment with no decision, and assuming `request_timeout` for each write would refuse ordinary loads.

**Cost.** More actions are refused on such equipment.

**Test.** `TestSlowCommandsCountAlthoughReadsAreFast`, and those below.

**A further test of the fix.** An independent model's test of 1f8f3af showed that one execution with slow writes refuses a large action until a restart. [That refusal is kept](slow-execution-refuses-until-restart.md): forgetting the time would give a partial switch on equipment that is always slow. The share of busy refusals, which reads do measure, now expires after 5 s.

## The first commands

**Symptom.** At ea77f21, on real processes, with instant reads and 420 ms writes: one action on six breakers got a yes, and closed three.

**A failed attempt.** 08fbbed measured a write before the vote, by writing 0 to the pulsed output of the device's present position. That action then got a no.
But the write [could move other equipment with no GO](write-without-go.md), so it was removed. It was also incomplete: it was omitted for a device that was not ready, and near another window, and
it measured one device of a connection. With 360 ms writes, five breakers then got a yes and three or four commands.

**Fix.** Three parts, none of which writes without a GO.

- Write times are kept in `state.json`. On real processes, with 420 ms writes, one command, a restart and then six breakers closed three. They now get a no.
- The end of a pulse waits for the commands that it would cost their window, by the times measured so far, the first command's included. With 360 ms writes, five breakers on a new connection now all close, where three did.
  The last response came after the window, so the group was `unconfirmed`.
- On a connection with no measurement a command counts as 30 ms, so about 50 are admitted. With 50 ms, an action on 34 breakers of a fast server was refused.

**Cost.** In that run pulses of 200 ms lasted up to 2.5 s. Six actions on a 60 ms gateway with no fault keep their pulses of 0.3 s. `state.json` has one more optional key.

**Test.** `TestWriteTimesOutlastARestart`, `TestSlowFirstCommandsGoBeforeTheEndsOfPulses`, `TestPulseEndYieldsOnlyToCommandsThatItWouldMakeLate`, `TestUnmeasuredCommandsCountAsOnASerialLine`.

**Alternatives.**

- Assuming `request_timeout` for each unmeasured write refuses three coinciding pulses on any gateway after each start.
- Commands on parallel connections would wait inside a serial gateway, and switch after the window.

**What no fix can cover.** Take two gateways that answer reads alike, of which one takes 1.8 s for a command. Up to the first command the controller sees the same bytes at the same times,
so it votes alike. A no refuses the sound gateway for ever, since it never sends the command that would clear it. The same holds for a device that is slower than its measured neighbour.
`TestFirstCommandsThatOverrunTheWindowAreReportedAsFailed` keeps these cases.

# An action that waited in two places got a yes and lacked commands

**Found by.** An independent model's test of dbb088a.

**Symptom.** With no fault, three devices with one command register shared a 60 ms gateway and an `execute_at` with three other actions. One of them got no command, in 6 of 6 runs.

**Cause.** The plan tested each gateway and each shared output alone, although an action waits for them one after another. So does one that reads at one gateway and commands at another.
A command that waited for the output also repeated its whole check every 50 ms, which the plan omitted.

**Fix.** The plan adds the wait at an action's other connections, and the actions that start meanwhile, for the new action and for each that it delays. A command waits for its output with no request, and is then checked once.

**Cost.** The sum is a bound. On real processes, with 320 random actions that overloaded one to three gateways and shared registers, 239 had GO and 8 lacked a command. Now 187 have GO, none lacks one, and the latest command came at 1.44 s.
A first version counted an action on two gateways twice, and admitted four of eight that fit (`TestActionThatUsesTwoGatewaysAtOnceCountsOnce`).
Actions on one gateway with no shared output are planned as before.

**Test.** `TestWaitForAGatewayAddsToTheWaitForASharedOutput`, `TestWaitForOneGatewayAddsToTheCommandsAtAnother`, `TestCommandThatWaitsForASharedOutputIsCheckedOnceMore`, `TestOutputThatNoOtherCommandNeedsCostsNoCapacity`.

**Long pulses.** The same test showed that the ends of one action's 3 s pulses, which the plan puts right after their commands, cost later actions a command. Those ends now
[yield](slow-requests-exceed-window.md#the-first-commands): all 27 actions of that run switch, the last at 1.59 s, and those pulses last longer.

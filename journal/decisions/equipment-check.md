# Checking the equipment path against the devices' records

**Problem.** Earlier loads judged the fleet by its own API. A wrong switch shows only at a device, so an independent model checked the path from an
order to a breaker on real processes, by what the devices recorded.

## Method

All on one machine with 4 cores, in a network namespace. The scripts are not in the repository.

| Part | Set-up |
|---|---|
| Fleet | 8 stations with `gonogo-controller`, 2 wired relays and 2 centres, at 10% loss. 20 ties of 2 to 5 members, with `max_skew` of 0, 1 or 2 s |
| Devices | At each station a pymodbus 3.0.0rc1 server (pulsed coils, command registers) and a lib60870-C (7a388e3) outstation (selected, direct and time-tagged commands). Each records every command and movement |
| Orders | The API with repeats, competing retries and cancellations at both centres, `gonogo propose`, and a lib60870-C master at each centre with repeats, crossing proposals and trips |
| Faults | Kills, pauses, cuts and lost disks of stations, controllers and centres, and kills of relays. Killed, paused and stuck devices, and delayed, dropped or reset requests and responses. Most fall within 0.6 s of an `execute_at` |
| Aimed cases | 10, for the findings below and for the state of an incident at a centre with a new disk |

The breakers' mechanics and the fault proxy are the tester's own code. Not tested: TLS, serial gateways, measured values, clock steps, reboots and backup links.

## Promises and results

Three rounds with new seeds: two at 06b5663c, and one at a0606388, which adds one SCADA fix. Together they had 3,112 decisions, of which 1,686 operated
devices, with 6,339 device commands, 4,093 SCADA commands and 545 faults.

| Promise | Checked | Broken |
|---|---|---|
| A command has GO at its station, and leaves inside its window | 6,339 | 0 |
| One command for each device, and one attempt of an action switches | 1,686 | 0 |
| A NO-GO operates nothing | 1,383 | 0 |
| Nor does a cancelled action, or one with `"may_switch": false` | 252, 417 | 0 |
| Nor a test, a wrong group or skew, or an action that is unsafe 3 s before `commit_at` | 232 | 0 |
| `completed`, `switched` and `failed` agree with the devices' positions | 1,422, 4,723, 255 | 0 |
| A partial or late switch raises an alarm | 253 | **1** |
| Its interlocks hold until the resolution | 247 | 0 |
| A pulse ends within 1.8 s, or 8 s after a fault | 2,237 | 0 |
| Exit code 0 is true, and so are 3 and 4 | 378, 32 | 0 |
| A positive termination is true, and the state explains a negative one | 752, 460 | 0 |
| A SCADA repeat opens nothing after a switch, and operates nothing after a cancellation | 927, 106 | 0 |
| A state point is true, allowing 15 s for reports | 19,845 samples | **8**, all in an overload |
| A state point shows a `refused` decision as NO-GO | 68 | 0 |

The missing alarm is the [open case](../bugs/controller/restart-hides-late-switch.md#a-crash-before-the-commands-timeout) of a late command: a gateway held
two until 0.5 and 1.1 s after the window, and the controller had lost its files and was down meanwhile.

With towers kept at their admitted capacity, a centre learned of a GO after a median of 0.7 to 2.6 s, and at worst after 22 to 57 s, in five runs.
Its state point showed the earlier value that long. No report was lost.

## Findings at b329a390

| Finding | Found by |
|---|---|
| [A SCADA repeat switched right after a cancellation](../bugs/centre/scada-repeat-overrides-cancellation.md) | The load, twice |
| [A negative termination left the state 3, and a command was refused after its reverse](../bugs/centre/scada-state-of-previous-decision.md) | The load |
| [A pulse stayed set after two disk losses](../bugs/controller/lost-state-leaves-pulse-set.md#the-station-had-lost-its-disk-too) | The load |
| [A late command completed after a crash](../bugs/controller/restart-hides-late-switch.md#a-crash-before-the-commands-timeout) | Reading, then an aimed case |
| A test decision raised `uncertain` at a centre | The load, twice. Not fixed here |

Each fix has an aimed case that fails on the code before it and passes after it.

## The checks can fail

Each of 30 edits of a record broke the rule that it was aimed at. A controller that was changed to send commands twice, late or never, to leave pulses
set and always to report `switched` gave 408 violations of 12 rules in a load of 50 s.

## Rules that were corrected

| First rule | Why it was too strict |
|---|---|
| A device that is not ready cancels the decision | Not if it is in position already. It must then get no command. The manual now says so |
| A cause 3.1 s before `commit_at` cancels | In one overload the opening call returned after that time. The rule now uses the cause's real time |
| A late command never completes | The controller reports `switched` after the operator's resolution |
| A withdrawn command moves nothing | It counted a device that was already in that position |
| The state is 3 at a positive termination | A later decision of the action may have begun |
| A repeat after a trip opens nothing | Only for 30 s, as documented |
| A repeat after any cancellation operates nothing | Not for a `refused` decision, whose master had a negative confirmation. The manual was narrowed to say so. That was undone: the rule was right, and the server now covers the case |

## A second check

Another independent model reviewed the later fixes, and repeated the check with the strict rule for `refused` decisions. At c296e7b7, a command
[still switched](../bugs/centre/scada-repeat-overrides-cancellation.md) after the cancellation of a `refused` decision that had a newer NO-GO: in 12 of 12 aimed cases, against 0 of 15 at 273b9252.
A round at 273b9252 had 1,066 decisions, 2,313 device commands, 1,412 SCADA commands and 187 faults. Only 4 state samples broke a rule, all in the overload, where one report was 112 s late.
In three overloads each, 18%, 17% and 18% of the SCADA commands were accepted, against 25%, 18% and 28% at 06b5663c. The added rounds may cause that difference.
Other runs broke two rules that are too strict: a `failed` alarm ended after 0.3 s, since the device was in position, and a repeat after a trip opened a decision 35 s or more after the switch.

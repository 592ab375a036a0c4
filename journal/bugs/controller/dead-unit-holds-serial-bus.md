# Polling a dead unit cost another bay its commands

**Found by.** An independent model's test of 6542250.

**Symptom.** Behind a serial gateway, 2 of 8 commands were omitted, in 3 of 8 runs.

**Cause.** Aborting the request closed the connection, but the gateway kept its bus until its own timeout.

**Fix.** An unreadable device is not polled within 2.5 s of another execution on its connection.

**Cost.** Its result can be up to 30 s later.

**Test.** `TestUnreadableDeviceIsNotPolledNearAnotherWindow`.

**A further test of the fix.** An independent model's test of 1f8f3af showed that one failed request then held a healthy device's pulse end and result for 16 s. Deferring only after 10 s brought the first symptom back, in 2 of 38 runs. In its first 10 s a read is now deferred by at most 5 s, and the end of a pulse not at all. That end can still cost another bay its command: see below. `TestOneFailedReadIsRepeatedDespiteOtherWindows`.

## The end of a pulse

**Symptom.** At ea77f21, on real processes behind a 60 ms gateway with a 480 ms timeout: a unit died in its pulse, and five other bays were due 0.75 s or 1 s after it.
In the first run one of them got no command. In both, one more was `unconfirmed`. After the fix all switched, with the last command at 1.55 s and 1.15 s in place of 1.88 s and 1.77 s.

**Cause.** The end was repeated every 50 ms for 2 s, and again after each preemption. It could also slip between another bay's check and its command. Votes on the dead unit, and its checks after GO, were never deferred.

**Fix.** All of these wait while the unit is silent and a window on its connection is near. A timeout and exception 0B now count as silence, and other failures defer nothing.
A window ends with its last command and pulse, not after a fixed 2.5 s, which keeps the wait short.

**Cost.** After two lost responses near another window, or [one near a full window](pulse-held-after-lost-response.md), a pulse lasts until that window's commands are sent: up to about 4.5 s more, or 7 s if windows leave no gap. A vote on a silent unit near a window can be late.

**Test.** `TestRequestToADeadUnitIsNotRepeatedBeforeTheCommandsOfAnotherAction`, `TestDeadUnitIsNotCheckedBeforeTheCommandsOfAnotherAction`.

**Recovering the time.** After the bus was held, [ends of pulses yield](slow-requests-exceed-window.md#the-first-commands) to commands that they would make late. On real processes, with six actions on a 60 ms gateway and
a unit that held it for 480 ms at the end of its pulse, the last command arrived at 1.63 to 1.65 s in four runs. Before, it was 1.76 to 1.77 s, of the 1.8 s that the window has.

**What no fix can cover.** A unit that has just died looks like a sound one until a request to it is on the bus, and Modbus TCP cannot recall a request. Deferring every first end would lengthen all pulses, and a unit can
as well die before its check or its command. Reserving one `request_timeout` in every window would cut a 60 ms gateway from six actions to four. `TestWindowThatADeadUnitUsesUpIsReportedAsFailed` keeps that case.
A unit that is dead in its own window is still checked again there, whenever no other check or command waits.

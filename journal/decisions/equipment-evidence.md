# Evidence from the equipment

**Problem.** At 5ae720cf the good verdict was the default. A reading counted, a result was timely and a server was free, unless some flag showed a doubt. Tests on real processes
closed an earthing switch onto a live line, completed decisions with no command, and lost commands after a yes with no fault.

## Rules

| Claim | Needs |
|---|---|
| A reading in a vote or a last check | A response to a request of that check, and every `ready` point |
| `switched` | For each device an acknowledgement or its target, dated by the station to inside the window, and then the read-back |
| A device is free | Its last command has a response, or 5 s have passed |
| A pulsed output is clear | A reading or a reset since the start |
| An IEC 104 outstation runs commands at once | It has accepted one while another was running at the same common address. An overlap of two shows only their independence |

The state file only gains keys, and `is_late` keeps its meaning for a saved result, so its format has no new version.

## Serial or parallel

An outstation that has only run single commands has shown neither. No probe can tell: a select of another point may switch at an outstation that ignores the S/E bit, and one of the
running point is refused by both kinds. So IEC 104 is serial until shown parallel. Sending the slowest command last lets most actions show that for free. Modbus has no notion of a
running command, and is parallel until it has stayed busy during one.

Simulated: `TestDrawnEquipment` with 100 seeds and no faults, after each command has run alone. The figures are completed, NO-GO and alarm.

| Equipment | Decisions | 5ae720cf | Now |
|---|---|---|---|
| IEC 104, parallel | 470 | 463, 0, 7 | 433, 37, 0 |
| IEC 104, serial | 219 | 142, 0, 77 | 186, 33, 0 |
| Modbus, parallel | 404 | 403, 0, 1 | 404, 0, 0 |
| Modbus, serial | 176 | 133, 0, 43 | 152, 18, 6 |

The cost is the first row: 92% in place of 99%. A quarter of the drawn switches travel for 3 s. The six alarms are the first travel at which a Modbus server was busy.
With faults, 5ae720cf failed 36 of 40 seeds of the test's first form. Later sweeps of 300 seeds found three more faults of the fix, and 600 seeds then passed.

The process tests passed with pymodbus, and with an outstation built on lib60870-C (7a388e3) that refuses a second select.

## What no controller can tell

It has the same bytes at the same times in both runs. [Undetectable faults](undetectable-faults.md#controllers) has the slow first write and the unit that has just died.

| Limit | Run A | Run B | The controller, in both |
|---|---|---|---|
| Busy refusals | The server answers every request | It does so until `commit_at`, and then refuses each for 2 s | Votes yes. In B it reports `failed` |
| A serial Modbus server | Two commands have never overlapped, and the server accepts both | It refuses the second during a travel of 3 s | Votes yes. In B it reports `failed`, and votes no from then on |
| A frozen, duplicated or mislabelled Modbus response | The unit is open and says so | It is closed, and the gateway sends the same frame | Takes it as open. The frame has no time, address or signature |
| A signed -1 | The meter is healthy, and reads -1 | It is dead, and the gateway sets every bit, also of a `ready` point that must be 1 | Refuses such a configuration. Only a point that all ones fail tells them apart |
| A persistent IEC 104 output | The outstation pulses its relay, and the device is stuck | It keeps the relay set | Reports `failed`. In B the device can move later, and only an opposite command without a GO could prevent that |
| Loss beyond the window | The execute is lost for good | It would arrive after 3 s | Resets the connection, which a server with one connection may not learn |

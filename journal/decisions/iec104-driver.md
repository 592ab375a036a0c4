# The IEC 104 driver

Timeouts, reconnections and the repeat of a refused command now follow [the rules on evidence](equipment-evidence.md).

**Problem.** Most RTUs speak IEC 60870-5-104 with select-before-operate. The protocol has no transaction IDs, pushes its values, and replays buffered events after a reconnection.

## Reading

| Option | Verdict |
|---|---|
| Keep an image from spontaneous values, and prove it current with a test frame | The usual design, and the least traffic. But the link layer answers while the application hangs, a point may not be spontaneous, and a replayed event can overwrite a newer value |
| The read command | Optional in the standard, and one request for each point |
| **An interrogation for each check** | Chosen. Every outstation has it, and no value is kept, so none can be stale. Devices that wait together share one, and `interrogation_group` shortens it |

The cost is traffic: 210 interrogations at one station for six proposals. One of 528 points took about 1 ms on loopback. A real RTU will be far slower, and none was available. The window's plan uses the measured time, so a slow one gives NO-GO.

## Commands

| Question | Choice |
|---|---|
| Rehearse with a select and a deactivation? | No. It would prove the address and type before the first yes, but an outstation that ignores the S/E bit would switch with no GO |
| Repeat a refused select? | Only while another command of this controller has not terminated. Otherwise an outstation that runs one command at a time would fail every action on two devices |
| Persistent outputs? | Not offered. Withdrawing one takes a command outside the window |
| `value: 1`? | Refused. It is on for a single point and off for a double point |
| One key for all measured values? | No. `max: 5`, meant in kV, would always hold for a normalized value |
| A dead line in `require`? | That must hold after the command too, so energizing would always fail. Hence `require_before` |

## The library

`otfabric/go-iec104` 0.3.0 does the framing and the link layer. By reading `internal/link`: it closes on a wrong N(S) or N(R), on t1 for I and U frames, and on an I frame before STARTDT; it stops at k, and acknowledges at w or t2.
Three parts did not fit, so the driver has its own:

- `Command` matches a confirmation by type and address only, so a repeated confirmation of the select would pass for that of the execute. It also accepts test frames.
- A write happens on another goroutine, with t1 as its deadline. A wrapper of the socket applies the end of the window instead.
- With the default w of 8, an outstation with a smaller k would stall each interrogation until t2. The driver uses 1.

## What the Modbus tests found

All tests of the `control` package were run once with an IEC 104 outstation in place of the Modbus server. Most failures were assertions about pulses, exceptions or request counts. Three were faults of the first draft:

- A check was preempted by the next when the outstation was only late, so each was sent twice. Now only background requests, and those to a unit that was already silent, yield.
- The rehearsal's interrogation stayed in the median, and hid a slowdown from the first vote. There is no rehearsal now.
- After a restart, an unmeasured command was planned as one round trip, although a select makes it two.

`TestIEC104Faults` keeps 41 of them on both drivers. The outstations of the tests have their own encoding.

## Against lib60870

`TestIEC104OrderOperatesEachDeviceOnce` passed on real processes with outstations built on lib60870-C 2.4 (7a388e3): double and single commands with a select, read-back, a dead line, invalid quality, local control and a standby's takeover.
tshark decoded its 20,154 IEC 104 packets with no warning above TCP. Each command had one select and one execute, and an idle link had a test frame every 20 s.

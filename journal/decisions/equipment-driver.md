# What a protocol's driver has to do

**Problem.** `Driver` had 13 methods. Six estimated or stored times, and four arbitrated or described outputs. A second protocol would have repeated all ten.

| Part | Package | Holds |
|---|---|---|
| `Driver`, five methods | `equipment/modbus` | Reading, rehearsing, sending and ending a command, and naming the requests of a check |
| `Device` | `equipment` | Pulses and shared outputs, from a static `Command` for each position |
| `Connection`, `Device` | `equipment/timing` | Every estimate and its stored form, from the samples that a driver records |

**Alternative.** Timing each call of the driver from outside would need no cooperation. But a call includes its wait in the queue, and a check of several requests has no single time, so the driver reports each request.

The request queue first stayed in the Modbus package, on the guess that a protocol which pushes its values has no reads to order. The [IEC 104 driver](iec104-driver.md) polls too, so the queue and the dialer are now in `equipment`.

The two histories of busy refusals became one. The keys in `state.json` are unchanged.

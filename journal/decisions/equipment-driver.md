# What a protocol's driver has to do

**Problem.** `Driver` had 13 methods. Six estimated or stored times, and four arbitrated or described outputs. A second protocol would have repeated all ten.

| Part | Package | Holds |
|---|---|---|
| `Driver`, five methods | `equipment/modbus` | Reading, rehearsing, sending and ending a command, and naming the requests of a check |
| `Device` | `equipment` | Pulses and shared outputs, from a static `Command` for each position |
| `Connection`, `Device` | `equipment/timing` | Every estimate and its stored form, from the samples that a driver records |

**Alternative.** Timing each call of the driver from outside would need no cooperation. But a call includes its wait in the queue, and a check of several requests has no single time, so the driver reports each request.

The request queue stays in the Modbus package. A protocol that pushes its values has no reads to order, and returns a `Check` with none. The queue can move when a second driver needs it.

The two histories of busy refusals became one. The keys in `state.json` are unchanged.

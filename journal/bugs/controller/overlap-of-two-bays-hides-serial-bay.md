# An overlap of two bays hid that each bay is serial

**Found by.** An independent model's test of the [plan for serial outstations](serial-outstation-costs-commands.md), on real processes.

**Symptom.** A gateway had run commands at two common addresses together. An action on two slow switches of one address then got a yes, and only one moved.

**Cause.** Any overlap marked the whole connection as parallel.

**Fix.** The connection records its concurrency at one common address, and across addresses. Once only the latter is parallel, each address is planned as a serial server of its own. `state.json` gains the key `concurrency_across_units`.

**Attempts and alternatives.** Ignoring overlaps across addresses would refuse simultaneous actions of independent bays for good. Not covered: a gateway with one parallel and one serial address costs one command before it counts as serial.

**Cost.** An outstation with several common addresses must show an overlap at one of them before two slow commands there get a yes.

**Test.** `TestOverlapOfTwoCommonAddressesShowsNothingOfCommandsAtOne`.

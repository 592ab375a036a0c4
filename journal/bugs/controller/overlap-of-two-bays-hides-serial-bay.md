# An overlap of two bays hid that each bay is serial

**Found by.** An independent model's test of the [plan for serial outstations](serial-outstation-costs-commands.md), on real processes.

**Symptom.** A gateway had run commands at two common addresses together. An action on two slow switches of one address then got a yes, and only one moved.

**Cause.** Any overlap marked the whole connection as parallel.

**Fix.** The connection records its concurrency at each common address, and across them. Once the latter is parallel, each address is planned as a server of its own.

**Attempts and alternatives.** Ignoring overlaps across addresses would refuse simultaneous actions of independent bays for good.

**Cost.** Each common address must show an overlap of its own before two slow commands there get a yes.

**Test.** `TestOverlapOfTwoCommonAddressesShowsNothingOfCommandsAtOne`, `TestOverlapAtOneCommonAddressShowsNothingOfAnother`.

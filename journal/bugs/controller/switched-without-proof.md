# `switched` needed no proof of its time

**Found by.** An independent model's test of 5ae720cf, on real processes. The case of a crash was a known issue.

**Symptom.** A member that had sent no command reported `switched` after a late trip. A command that acted late while the controller was down completed. SIGTERM during a timely travel raised `unconfirmed`.

**Cause.** A result was timely unless one of three flags showed a doubt, and the record did not say that a command had been acknowledged.

**Fix.** By [the rules on evidence](../../decisions/equipment-evidence.md), each device needs an acknowledgement or a reading of its target, and the station dates the last of them. The record has the window and that verdict. An intermediate position is no proof, since a dead device's zeros look the same.

**Attempts and alternatives.** Letting readings count for 0.2 s beyond the last time for a command gave 8 false results in 300 seeds of `TestDrawnEquipment`: a read-back, which ignores `ready`, then followed a failed check.

**Cost.** `unconfirmed` after a crash with no saved proof and no restart inside the window, after a missed window with everything in position, and for a slow device whose confirmation follows the window.

**Test.** `TestDeviceThatMovesLateWithNoCommandHasNoResult`, `TestCommandOfACrashedProcessCountsOnlyIfItIsSeenInsideTheWindow`, `TestAcknowledgedCommandMayTravelBeyondTheWindowAndARestart`.

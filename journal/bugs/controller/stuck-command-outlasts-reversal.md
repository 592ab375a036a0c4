# An earthing switch closed on a live tie, from a command that was never reset

**Found by.** An independent model's test of dbb088a.

**Symptom.** A stuck switch had a command with no pulse. Within its `operate_timeout` the alarm was released, and the reversal and "close tie" completed. The switch closed when its motor supply returned.

**Cause.** The reversal ended the supervision of that command, but sent none of its own, since the device was in position and not ready. A vote also ignored such a command at a device that it only required.

**Fix.** Until the device has been in position or its command is reset, every action on it gets a no.

**Cost.** The reversal of a stuck device waits for its `operate_timeout`, which starts again with the controller.

**Test.** `TestDeviceWithACommandStillSetIsRefusedUntilTheReset`.

**Alternatives.** Ending the supervision only once the later command is sent needs a write of `state.json` between the check and each command, and leaves the required device uncovered.

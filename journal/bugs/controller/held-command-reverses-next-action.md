# A held command reversed the next action

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** A gateway held a command for a device that was in position. That decision completed, and the command arrived after the reverse action had completed too.

**Cause.** Only a pulse waited for the last arrival of a command with no response.

**Fix.** No read-back is final before that time, and every vote on the device is no until then, also after a release. A late confirmation ends the wait.

**Cost.** The result of a command with no response takes 5 s.

**Test.** `TestDeviceStaysLockedWhileItsCommandMayArrive`.

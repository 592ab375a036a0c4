# A device that was in position decided the record of its command

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** It cleared the record of a broken command, or barred a working one after two refusals. A corrected `pulse` kept its record.

**Cause.** The judgement ignored the position before the command, and the record's key lacked the pulse.

**Fix.** Such a device shows only whether it knows the address and the type. The key has the pulse.

**Test.** `TestDeviceInPositionKeepsTheRecordOfItsBrokenCommand`, `TestRefusalsInPositionBarNoCommand`, `TestCorrectedPulseGetsANewAttempt`.

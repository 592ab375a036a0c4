# A trip was noticed a minute late at a large outstation

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** 400 devices with an interrogation of 150 ms.

**Cause.** Each device's poll sent an interrogation of its own.

**Fix.** Devices that share a request are polled together.

**Test.** `TestIEC104DevicesShareTheirPolls`.

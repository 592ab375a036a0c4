# A repeated end of a pulse truncated another device's pulse

**Found by.** A model's reading of ea77f21.

**Symptom.** On a shared register, 0 was written right after the other device's command.

**Cause.** The register's owner was tested before the request was queued, and the command overtook it.

**Fix.** The owner is tested once the request has the connection.

**Cost.** None known.

**Test.** `TestQueuedPulseEndDoesNotTruncateTheCommandOfAnotherDevice`.

# A controller missed `execute` after its link had returned

**Found by.** An independent model's test of f96d07f.

**Symptom.** A 7 s outage of the API link that ended 4 s before `execute_at` gave a partial switch.

**Cause.** The station drops a stream after 5 s, and the client waited for 15 s.

**Fix.** A controller's stream, which has a heartbeat each second, reconnects after 3 s of silence.

**Cost.** A controller needs a link on which it can connect within 3 s.

**Test.** `TestSilentControllerStreamReconnectsAfterTheHeartbeatTimeout`.

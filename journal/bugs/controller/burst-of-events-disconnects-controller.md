# A burst of events disconnected a controller that kept up

**Found by.** An independent model's test of 5ae720cf, confirmed on real processes.

**Symptom.** With 1,500 decisions at one `execute_at`, both members closed their controller's stream. Every `execute` arrived within 0.3 s on the next connection, but a reconnection also voids the approvals of pending decisions.

**Cause.** The ring held 1,024 events, and the engine can publish more before any listener runs.

**Fix.** While there is a listener, the ring also keeps every event of the last 5 s, up to 65,536.

**Attempts and alternatives.** A larger fixed ring would cost every station its memory for good.

**Cost.** The memory of a burst, until the first event after those 5 s.

**Test.** `TestBurstOfEventsDisconnectsNoListenerThatKeepsUp`. `TestSlowListenerLosesNoOutcome` now overflows the larger ring.

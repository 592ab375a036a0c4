# A timely `execute` was discarded as expired

**Found by.** An independent model's test of f96d07f.

**Symptom.** After one 4 s pause of the station's machine or a slew of the controller's, every `execute` expired. A second test found the same for 13 s after a connection that had taken 13 s.

**Cause.** The stream dated each message by the least delay in the connection's whole history, and dated early messages from the start of the request.

**Fix.** Only the last 2 to 3 s of messages count. They cover the time in which a station cannot detect its own pause, and they survive a reconnection. A reading of the station's clock replaces the rule for early messages.

**Attempts and alternatives.** The first fix kept that rule, which the second test had meanwhile shown to be wrong. Dropping the history altogether would lose the only evidence of a station's pause in its last second.

**Cost.** A pause of the station that ends within 3 s of its `execute` can still discard a timely one. That raises `failed`.

**Test.** `TestExecuteIsJudgedByTheStationsClock`, `TestStationPauseShowsAcrossAReconnection`.

# Brief packet loss cost the command at a server with one connection

**Found by.** An independent model's test of 5ae720cf, on real processes. lib60870 showed it too. The Modbus cases came from reading the fix.

**Symptom.** 0.6 s of loss at `execute_at` gave a partial switch.

**Cause.** The driver closed its connection at a timeout. The reset was lost too, so the server kept the old connection and refused each new one. Both drivers also discarded a command that TCP would have delivered inside the window.

**Fix.** An IEC 104 link stays open with its unanswered requests until another has started, or the outstation is reachable and still silent. A Modbus socket delays its reset until its read is delivered. A command waits for TCP until the end of the window.

**Cost.** Loss that outlasts the window still needs the reset, since the command must not arrive later. Such a server is then unreadable until its own timeout, which raises `unconfirmed`.

**Test.** `TestKnownBays`.

# Votes failed after a certificate renewal

**Found by.** An independent model's test of f96d07f.

**Symptom.** 7 of 64 loss-free decisions were NO-GO, while the controller counted as connected.

**Cause.** `ca_file` was read once, so only existing connections worked.

**Fix.** It is read at each handshake.

**Cost.** None known.

**Test.** `TestEachHandshakeUsesTheCurrentCAFile`.

# `get` at a centre was stale, or `recovering`, while another client read

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** `pending` after every member had decided; `recovering` with no members for simultaneous first reads; `recovering` after a cancellation's `no_go` on a slow disk.
- **Cause:** One caller in 0.8 s asked a member, and the others read the database without waiting. A reply that was being written was not read.
- **Fix:** Each read waits for a question that leaves after its start, and simultaneous reads share one. Replies count from their arrival. SCADA's polls keep the interval of 0.8 s.
- **Cost:** Up to 10 questions a second about a decision that many clients read, where it was 1.25.
- **Tests:** `TestGetIsCurrentWhileOthersReadTheDecision`, `TestCentreKeepsTheNoGoOfACancellationWhileItsWriteIsQueued`.

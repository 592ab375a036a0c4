# A repeat lacked `repeated`

Found by two independent models' loads, of dbb088a and later.

- **Symptom:** A repeat got the right decision, as if it had opened it, while another node's invitation or a cancellation was being written.
- **Cause:** The daemon took any decision with an unsaved write that no call awaited for a new one. A station's answer to a centre did the same for its own decisions.
- **Fix:** The engine says whether the call created the decision.
- **Cost:** None.
- **Test:** `TestRepeatIsMarkedWhileItsDecisionIsBeingWritten`, in `internal/server/daemon`.
